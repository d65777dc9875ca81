package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/operators"
)

// An Incompleteness says what the incomplete answers to one kind of question could prove.
type Incompleteness struct {
	// Kind is small, large, filtered or grouped, and Window is AllTime, "fixed" or how far it slides back.
	Kind    string `json:"kind"`
	Window  string `json:"window"`
	Answers int    `json:"answers"`
	Rows    int    `json:"rows"`
	// These count the rows that are so.
	Bounded       int `json:"bounded"`
	Certain       int `json:"certain"`
	AmongAnswered int `json:"certain_among_answered"`

	last time.Duration
}

// AllTime is the Window of questions that have none.
const AllTime = "all time"

var questionKinds = []string{"small", "large", "filtered", "grouped"}

func kindOf(q client.Question) Incompleteness {
	kind := Incompleteness{Kind: "small", Window: AllTime, last: q.Last}
	switch {
	case q.Depth > 0:
		kind.Kind = "grouped"
	case len(q.Contains)+len(q.Exclude)+len(q.Suffix) > 0:
		kind.Kind = "filtered"
	case q.K > operators.LargestSmall:
		kind.Kind = "large"
	}
	if q.Last > 0 {
		kind.Window = "last " + q.Last.String()
	} else if !q.Since.IsZero() {
		kind.Window = "fixed"
	}
	return kind
}

// incompleteness sums up the incomplete answers that have rows.
func incompleteness(exchanges []*exchange) (kinds []Incompleteness) {
	for _, e := range exchanges {
		if e.err != nil || e.answer.Status == client.Exact || len(e.answer.Items) == 0 {
			continue
		}
		kind := kindOf(e.question)
		i := slices.IndexFunc(kinds, func(k Incompleteness) bool { return k.Kind == kind.Kind && k.Window == kind.Window })
		if i < 0 {
			i, kinds = len(kinds), append(kinds, kind)
		}
		k := &kinds[i]
		k.Answers, k.Rows = k.Answers+1, k.Rows+len(e.answer.Items)
		for _, row := range e.answer.Items {
			if row.Upper != nil {
				k.Bounded++
			}
			if row.Certain {
				k.Certain++
			}
			if row.CertainAmongAnswered {
				k.AmongAnswered++
			}
		}
	}
	slices.SortFunc(kinds, func(a, b Incompleteness) int {
		return cmp.Or(slices.Index(questionKinds, a.Kind)-slices.Index(questionKinds, b.Kind), cmp.Compare(a.last, b.last), cmp.Compare(a.Window, b.Window))
	})
	return kinds
}

func (r Result) printIncomplete(w io.Writer) {
	if len(r.Incomplete) == 0 {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "incomplete\twindow\tanswers\trows bounded\tcertain\tcertain among answered")
	for _, k := range r.Incomplete {
		share := func(rows int) string { return percent(float64(rows) / float64(k.Rows)) }
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\n", k.Kind, k.Window, k.Answers, share(k.Bounded), share(k.Certain), share(k.AmongAnswered))
	}
	table.Flush()
	fmt.Fprintf(w, "Answers took in %.3f%% of the healthy branches", 100*r.Healthy)
	if r.MostLeftOut != "" {
		fmt.Fprintf(w, "; %s was left out most, %d times", r.MostLeftOut, r.TimesLeftOut)
	}
	fmt.Fprintln(w, ".")
}
