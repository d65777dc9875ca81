package question

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/coordinator/engine/replybudget"
	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// A Reply has the answer to a Request, in the field that is named after its Kind. It is never changed.
type Reply struct {
	Top     *engine.Answer
	Item    *client.ItemAnswer
	Traffic *client.Traffic
	History *client.History
	Report  *client.Report
	// AnsweredBy is the URL of the coordinator that gave it, if that is another.
	AnsweredBy string

	// relayed takes the place of the answer if that is only passed on, as another coordinator wrote it.
	relayed []byte
	// record is what the keeper is to store.
	record *totals.Record
}

// answer returns the field that is set, and its status.
func (r *Reply) answer() (any, client.Status) {
	switch {
	case r.Top != nil:
		return r.Top, r.Top.Status
	case r.Item != nil:
		return r.Item, r.Item.Status
	case r.Traffic != nil:
		return r.Traffic, r.Traffic.Status
	case r.History != nil:
		return r.History, r.History.Status
	}
	return r.Report, r.Report.Status
}

// Status returns that of the whole answer.
func (r *Reply) Status() client.Status {
	_, status := r.answer()
	return status
}

// decode reads another coordinator's answer of some kind.
func (r *Reply) decode(k Kind, body []byte) error {
	var into any
	switch k {
	case Top:
		r.Top = new(engine.Answer)
		into = &r.Top.Answer
	case Item:
		into = &r.Item
	case Traffic:
		into = &r.Traffic
	case History:
		into = &r.History
	default:
		into = &r.Report
	}
	return json.Unmarshal(body, into)
}

// WithDoubt returns a reply about one window without all that says exact or certain, unless doubt is nil.
// A history and a report are made of such replies.
func (r *Reply) WithDoubt(doubt *client.Unverified) *Reply {
	if doubt == nil {
		return r
	}
	r = new(*r)
	switch {
	case r.Top != nil:
		a := new(*r.Top.Answer)
		a.Status, a.Unverified, a.Items = client.Incomplete, doubt, slices.Clone(a.Items)
		for i := range a.Items {
			a.Items[i].Total, a.Items[i].Certain, a.Items[i].CertainAmongAnswered = nil, false, false
		}
		r.Top = new(*r.Top)
		r.Top.Answer = a
	case r.Item != nil:
		r.Item = new(*r.Item)
		r.Item.Status, r.Item.Unverified, r.Item.Totals = client.Incomplete, doubt, nil
	case r.Traffic != nil:
		r.Traffic = new(*r.Traffic)
		r.Traffic.Status, r.Traffic.Unverified = client.Incomplete, doubt
	}
	return r
}

// Write sends the reply as JSON. The time that wording it takes is not held against the context's asker.
func (r *Reply) Write(ctx context.Context, w http.ResponseWriter) error {
	if r.AnsweredBy != "" {
		w.Header().Set(client.AnsweredByHeader, r.AnsweredBy)
	}
	return httpapi.AppendJSON(w, func(b []byte) ([]byte, error) {
		defer replybudget.Wording(ctx)()
		if r.relayed != nil {
			return bytes.TrimSuffix(r.relayed, []byte("\n")), nil
		} else if r.Top != nil {
			return r.Top.AppendJSON(b)
		}
		answer, _ := r.answer()
		return json.Marshal(answer)
	})
}
