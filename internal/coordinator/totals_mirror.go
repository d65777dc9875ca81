package coordinator

// Each coordinator merges the others' stored totals into its own. So a standby has all that the
// active one has fetched, and one that starts on an empty disk gets them back whatever its role.

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/fernway/treetop/internal/coordinator/mirror"
	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// Only other coordinators can reach these.
const totalsHeadsPath, totalsRecordPath = "/v1/totals/heads", "/v1/totals/record"

type pulledRecord struct {
	from string
	totals.Period
}

func (n *Node) serveTotalsHeads(w http.ResponseWriter, _ *http.Request) error {
	heads, err := n.totals.Heads(0)
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, heads)
}

func (n *Node) serveTotalsRecord(w http.ResponseWriter, r *http.Request) error {
	var p totals.Period
	if _, err := fmt.Sscanf(r.URL.RawQuery, "%d,%d,%d", &p.Kind, &p.Since, &p.Until); err != nil {
		return httpapi.Problemf(http.StatusBadRequest, "name a period: %v", err)
	}
	record, err := n.totals.Get(p, nil)
	if err == nil {
		_, err = w.Write(record.Encode())
	}
	return err
}

// pullFromOthers returns only this coordinator's own failures. What another cannot give now, it is asked for next time.
func (k *keeper) pullFromOthers(ctx context.Context) error {
	if k.peers == nil {
		return nil
	}
	own, err := k.totals.Heads(0)
	if err != nil {
		return err
	}
	checksums, pulled := map[totals.Period]uint64{}, map[pulledRecord]uint64{}
	for _, h := range own {
		checksums[h.Period] = h.Checksum
	}
	defer func() { k.pulled = pulled }()
	for id, route := range k.peers.ToOthers() {
		var heads []totals.Head
		if json.Unmarshal(getFrom(ctx, route, totalsHeadsPath), &heads) != nil {
			continue
		}
		for _, h := range heads {
			name := pulledRecord{id, h.Period}
			if checksums[h.Period] == h.Checksum {
				continue
			} else if k.pulled[name] != h.Checksum {
				record, err := totals.Decode(h.Period, getFrom(ctx, route, fmt.Sprintf("%s?%d,%d,%d", totalsRecordPath, h.Kind, h.Since, h.Until)), nil)
				if err != nil {
					break
				}
				if _, err := k.totals.Add(record); err != nil {
					return err
				}
			}
			pulled[name] = h.Checksum
		}
	}
	return nil
}

// getFrom returns another coordinator's reply, or nil.
func getFrom(ctx context.Context, route mirror.Route, path string) []byte {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(route.Lease, cancel)()
	reply, err := route.Forward(ctx, path, mirror.Asker{Name: totalsAsker})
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
