package engine

import (
	"context"
	"io"
	"strings"

	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/engine/replybudget"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/coordinator/schedule"
)

// These estimate what a reply takes, for the reply budget.
const (
	// rowBytes and snapshotBytes are what those take in an answer, as values and then as JSON, without a row's key.
	rowBytes, snapshotBytes = 400, 400
	// branchBytes is the same for a branch's state, without its labels.
	branchBytes = 1000
)

// Attend counts a request against its asker until done is called. See replybudget.Budget.Attend.
func (e *Engine) Attend(ctx context.Context, asker string, bytes int, hangUp func()) (_ context.Context, done func(), err error) {
	return e.replies.Attend(ctx, asker, bytes, hangUp)
}

// Park may move a request's reply to the disk. See replybudget.Park.
func (e *Engine) Park(ctx context.Context, body []byte) io.Reader {
	return replybudget.Park(ctx, e.viewsDir(), body)
}

// Reserve waits until there is room to write an answer that the coordinator has kept.
func (a *Answer) Reserve(ctx context.Context) error {
	return replybudget.Reserve(ctx, snapshotBytes*a.Branches+a.itemBytes())
}

func (a *Answer) itemBytes() (bytes int) {
	for _, it := range a.Items {
		bytes += rowBytes*(1+len(it.Also)) + keyBytes(it.Key)
	}
	return bytes
}

// Reserve waits until there is room for a reply that takes so many bytes.
func Reserve(ctx context.Context, bytes int) error { return replybudget.Reserve(ctx, bytes) }

// ReserveListing waits until there is room to write something about each branch of a roster, with its labels.
func ReserveListing(ctx context.Context, r *roster.Roster) error {
	bytes := branchBytes * len(r.Entries)
	for _, entry := range r.Entries {
		for label, value := range entry.Labels {
			bytes += len(`"":"",`) + len(label) + jsonBytes(value)
		}
	}
	return replybudget.Reserve(ctx, bytes)
}

// reserveRanking waits until there is room for the answer to a question for the top k.
func reserveRanking(ctx context.Context, q *schedule.Question, outcome *answer.Outcome) error {
	bytes, keeps := snapshotBytes*len(outcome.Verdict.Parts()), outcome.Bytes()
	for i, row := range outcome.Verdict.Rows() {
		keeps += len(row.Key)
		if i < q.K {
			bytes += rowBytes*(1+q.Also.Len()) + len(row.Key) + keyBytes(row.Key)
		}
	}
	return replybudget.ReserveKeeping(ctx, bytes, outcome, keeps)
}

// keyBytes is the length of a key as appendItems writes it.
func keyBytes(key string) int {
	return len(key) + strings.Count(key, `"`) + strings.Count(key, `\`) + 3*(strings.Count(key, "\u2028")+strings.Count(key, "\u2029"))
}

// jsonBytes bounds the length of any other text in JSON.
func jsonBytes(key string) int {
	bytes := len(key)
	for _, r := range key {
		switch r {
		case '"', '\\', '<', '>', '&', '\u2028', '\u2029':
			bytes += len(`\u0000`) - 1
		}
	}
	return bytes
}
