package coordinator

// Each coordinator merges the others' stored totals into its own. So a standby has all that the
// active one has fetched, and one that starts on an empty disk gets them back whatever its role.

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"time"

	"github.com/fernway/treetop/internal/coordinator/mirror"
	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// Only other coordinators can reach these.
const totalsHeadsPath, totalsRecordPath = "/v1/totals/heads", "/v1/totals/record"

// pullTimeout ends a request that another coordinator holds up.
const pullTimeout = 30 * time.Second

// A totalsListing has a coordinator's records at some Version. Whoever names that number gets no Heads.
type totalsListing struct {
	Version uint64
	Heads   []totals.RecordHead
}

func (n *Node) serveTotalsHeads(w http.ResponseWriter, r *http.Request) (err error) {
	listing := totalsListing{Version: n.totals.Version()}
	if r.URL.RawQuery != fmt.Sprint(listing.Version) {
		listing.Heads, err = n.totals.Heads()
	}
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, listing)
}

func (n *Node) serveTotalsRecord(w http.ResponseWriter, r *http.Request) error {
	var p totals.Period
	if _, err := fmt.Sscanf(r.URL.RawQuery, "%d,%d,%d", &p.Kind, &p.Since, &p.Until); err != nil {
		return httpapi.Problemf(http.StatusBadRequest, "name a period: %v", err)
	}
	record, err := n.totals.Bytes(p)
	if err == nil {
		_, err = w.Write(record)
	}
	return err
}

// pulled is what has been merged of another coordinator's store.
type pulled struct {
	// version is that of the last listing that was merged in full, or empty.
	version   string
	checksums map[totals.Period]uint64
	// losses is that of this coordinator's store. Once it has risen, what was merged may be needed again.
	losses uint64
}

// mirrorTotals runs until ctx ends. It is apart from the keeper, which must not wait for another coordinator.
func (n *Node) mirrorTotals(ctx context.Context) {
	byID := map[string]*pulled{}
	for n.peers != nil && n.config.TotalsEvery > 0 && rest(ctx, n.config.TotalsEvery) == nil {
		routes, losses := n.peers.ToOthers(), n.totals.Losses()
		maps.DeleteFunc(byID, func(id string, had *pulled) bool {
			_, isThere := routes[id]
			return !isThere || had.losses != losses
		})
		for id, route := range routes {
			if byID[id] == nil {
				byID[id] = &pulled{checksums: map[totals.Period]uint64{}, losses: losses}
			}
			n.noteTotals(n.pull(ctx, route, byID[id]))
		}
	}
}

// pull returns only this coordinator's own failures. What the other cannot give now, it is asked for next time.
func (n *Node) pull(ctx context.Context, route mirror.Route, had *pulled) error {
	var theirs totalsListing
	if json.Unmarshal(getFrom(ctx, route, totalsHeadsPath+"?"+had.version), &theirs) != nil || had.version == fmt.Sprint(theirs.Version) {
		return nil
	}
	for _, h := range theirs.Heads {
		if n.totals.Checksum(h.Period) == h.Checksum || had.checksums[h.Period] == h.Checksum {
			continue
		}
		sound, err := n.totals.AddBytes(h.Period, getFrom(ctx, route, fmt.Sprintf("%s?%d,%d,%d", totalsRecordPath, h.Kind, h.Since, h.Until)))
		if !sound || err != nil {
			return err
		}
		had.checksums[h.Period] = h.Checksum
	}
	had.version = fmt.Sprint(theirs.Version)
	return nil
}

// getFrom returns another coordinator's reply, or nil.
func getFrom(ctx context.Context, route mirror.Route, path string) []byte {
	ctx, cancel := context.WithTimeout(ctx, pullTimeout)
	defer cancel()
	reply, err := route.Forward(ctx, path, nil)
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(io.LimitReader(reply.Body, totals.MaxRecordBytes))
	if err != nil || reply.StatusCode != http.StatusOK {
		return nil
	}
	return body
}
