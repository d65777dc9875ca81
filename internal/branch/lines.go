package branch

import (
	"net/http"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/httpapi"
	"github.com/fernway/treetop/internal/window"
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

func (n *Node) acceptGaps() error {
	if err := n.store.AcceptGaps(); err != nil {
		return err
	}
	n.log.Warn("an administrator has accepted the gaps in this branch's logs")
	n.knocker.knock() // for the other coordinators
	return nil
}
