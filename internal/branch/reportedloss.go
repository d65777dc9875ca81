package branch

import (
	"context"
	"errors"
	"net/http"
	"strconv"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// noteReportedLoss records the loss that an empty batch stands in for, before that batch can hide it. The producer
// has reported it already, but perhaps to a disk that has gone back since.
func (n *Node) noteReportedLoss(r *http.Request, producer string, number uint64, isNew bool, standIn *store.Batch) error {
	text := r.Header.Get(client.LossHeader)
	if text == "" {
		return nil
	}
	if gone := r.Header.Get(client.GoneHeader); gone != "" {
		last, err := strconv.ParseUint(gone, 10, 63)
		if err != nil || last < number {
			return httpapi.Problemf(http.StatusBadRequest, "%s must be the number of this batch, or of a later one", client.GoneHeader)
		}
		standIn.RepeatThrough(min(last, number+client.MaxStandIns-1))
	}
	lost, err := strconv.ParseUint(text, 10, 64)
	name := client.LossReport(producer, lost)
	if err != nil || lost == 0 || lost > number || store.CheckProducer(name) != nil {
		return httpapi.Problemf(http.StatusBadRequest, "%s must be the number of this batch, or of an earlier one", client.LossHeader)
	} else if standIn.Len() > 0 || isNew {
		// The store could refuse such a batch for good, after the loss had been recorded.
		return httpapi.Problemf(http.StatusBadRequest, "a batch with %s must be empty, and not new; nothing was applied", client.LossHeader)
	} else if number < n.store.NextBatch(producer) {
		return nil // a duplicate changes nothing
	}
	skip := n.store.NewBatch(name, 2)
	skip.Numbered(repair.Newest, false)
	if _, err := n.store.Apply(context.WithoutCancel(r.Context()), skip); err != nil && !errors.As(err, new(*store.SkipError)) {
		return explain(err)
	}
	return nil
}
