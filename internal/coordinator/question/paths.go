package question

// group=path adds up the keys that differ only in their query. A ranking, an item and a history all
// read it here, so that a row by path and the lookup of that row are about the same keys.

import (
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// readByPath reports whether a question has group=path.
func readByPath(query *httpapi.Query) bool {
	group := query.Text("group")
	if query.Has("group") && group != "path" {
		query.Failf("group must be path, not %q; depth ranks directories, and /v1/traffic groups branches", group)
	}
	return group == "path"
}

// readKey sets the key that a lookup is about. With group=path that is the key's path, which the
// branches look up among the paths that start with it.
func (q *Request) readKey(query *httpapi.Query) {
	q.Key = query.Text("key")
	if err := item.CheckKey([]byte(q.Key)); err != nil {
		query.Failf("key: %v", err)
	}
	if readByPath(query) {
		q.Key = string(item.PathOf([]byte(q.Key)))
		q.Selection.Prefix, q.Selection.Depth = q.Key, item.ByPath
	}
}
