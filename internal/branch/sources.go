package branch

import (
	"encoding/json"
	"net/http"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// noteSource tells a shipper's batch which log it is from, so that the store counts no cache twice.
func (n *Node) noteSource(header http.Header, batch *store.Batch) error {
	text := header.Get(client.SourceHeader)
	if text == "" {
		return nil
	}
	var source client.LogSource
	if len(text) > client.MaxSourceBytes || json.Unmarshal([]byte(text), &source) != nil || checkFeedName(source.Name) != nil {
		return httpapi.Problemf(http.StatusBadRequest, "%s must be a JSON object of at most %d bytes, with a shipper's name; nothing was applied", client.SourceHeader, client.MaxSourceBytes)
	}
	if !source.Live {
		n.feeds.unpresume(source.Name)
	}
	var feeds []string
	for _, feed := range n.feeds.list() {
		feeds = append(feeds, feed.Name)
	}
	batch.From(source, feeds)
	return nil
}
