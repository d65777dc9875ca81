package compare

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/operators"
)

// inFlight is how many questions ClickHouse is given at once about one set of branches. That keeps the
// slowest link full. More would only share it, and so make the earlier ones wait for the later.
const inFlight = 8

// A crowd puts a schedule of questions to ClickHouse.
type crowd struct {
	cluster *cluster
	asks    []operators.Ask
	// patience is how long a question waits for its turn. Once sent, it is always waited for.
	patience time.Duration
	// truth has links of its own, so it is asked meanwhile.
	truth func(context.Context, client.Question) ([]entry, error)
}

// run prints the waits and errors of one way. A wrong list counts as an answer.
func (c crowd) run(ctx context.Context, w way, out io.Writer) error {
	turns, truths := map[table]chan struct{}{}, map[string]func() ([]entry, error){}
	group, ctx := errgroup.WithContext(ctx)
	outcomes, errs := make([]operators.Outcome, len(c.asks)), make([]mistakes, len(c.asks))
	var oneAtATime sync.Mutex // a rush of cold questions might be refused
	began := time.Now()
	for i, ask := range c.asks {
		q, t := ask.Question, c.cluster.tableFor(ask.Question)
		if turns[t] == nil {
			turns[t] = make(chan struct{}, inFlight)
		}
		name := fmt.Sprint(q.K, operators.ViewName(q))
		if truths[name] == nil {
			truths[name] = sync.OnceValues(func() ([]entry, error) {
				oneAtATime.Lock()
				defer oneAtATime.Unlock()
				return c.truth(ctx, q)
			})
		}
		turn, truth, due := turns[t], truths[name], began.Add(ask.At)
		select {
		case <-time.After(time.Until(due)):
		case <-ctx.Done():
		}
		group.Go(func() error {
			select {
			case turn <- struct{}{}:
			case <-time.After(c.patience):
				outcomes[i] = operators.Outcome{Due: due, Done: time.Now()}
				return nil
			}
			list, err := w.ask(ctx, t, q)
			<-turn
			outcomes[i] = operators.Outcome{Due: due, Done: time.Now(), Answered: true, Exact: true}
			if err != nil {
				return err
			}
			want, err := truth()
			if err == nil && w.exact {
				err = agree(want, list)
			}
			errs[i] = countMistakes(want, list)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%s: %w", w.name, err)
	}
	var lists, totals int
	for _, m := range errs {
		lists, totals = lists+min(1, m.missed), totals+min(1, m.short)
	}
	s := operators.Summarize(outcomes, began, time.Now())
	fmt.Fprintf(out, "ClickHouse, %s, under load: of %d questions %d were answered, %d with a wrong list and %d with wrong totals.\n"+
		"Over all questions: p50 %.2f s, p90 %.2f, p99 %.2f; p99 of the answered %.2f.\n",
		w.name, s.Questions, s.Useful, lists, totals, s.P50, s.P90, s.RoughP99, s.UsefulP99)
	return nil
}
