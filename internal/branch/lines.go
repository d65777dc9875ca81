package branch

import (
	"net/http"
	"strings"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// readLines returns what a batch says of the log that it was made from, or nil if it is of none.
func readLines(header http.Header) (*window.Lines, error) {
	texts := header.Values(client.LinesHeader)
	if len(texts) == 0 {
		return nil, nil
	} else if len(texts) > 1 {
		return nil, httpapi.Problemf(http.StatusBadRequest, "give %s once; nothing was applied", client.LinesHeader)
	}
	lines, err := window.ParseLines(texts[0])
	if err != nil {
		return nil, httpapi.Problemf(http.StatusBadRequest, "%s: %v; nothing was applied", client.LinesHeader, err)
	}
	return lines, nil
}

// A shipper that gives no times would have its backlog count on arrival. It stops at this status, and
// keeps its batch and its place. A 400 would have it give up the batch. The text fits in a feed's problem.
var errOldShipper = httpapi.Problemf(http.StatusUpgradeRequired,
	"upgrade the shipper, which then goes on from here: this one gives no times (any other program must send %s)", client.LinesHeader)

// isOldShipper reports whether a batch without times is a shipper's. Those have Go's default user agent, send as
// NAME.RANDOM, and either say which namesakes they have seen or have left their one batch under the bare NAME.
func (n *Node) isOldShipper(r *http.Request, producer string) bool {
	if !strings.HasPrefix(r.UserAgent(), "Go-http-client/") {
		return false
	}
	name, named := client.ShipperOf(producer)
	return named && (r.Header.Get(client.NamesakesHeader) != "" || n.store.NextBatch(name) == 2)
}

func (n *Node) acceptGaps() error {
	if err := n.store.AcceptGaps(); err != nil {
		return err
	}
	n.log.Warn("an administrator has accepted the gaps in this branch's logs")
	n.knocker.knock() // for the other coordinators
	return nil
}
