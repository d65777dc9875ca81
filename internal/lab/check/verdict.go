package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// A Verdict is what the judge made of a record.
type Verdict struct {
	// Violations are in order of time. With none, the fleet kept its promises.
	Violations []Violation
	// Tests counts how often each promise was put to the test.
	Tests map[Promise]int
	// Seen counts what happened in the run, by topic and then by kind, so that
	// a reader can tell a hard run from an empty one.
	Seen map[string]map[string]int
}

var topics = []string{"batches", "faults", "answers", "questions", "selections", "rounds", "waits", "openings", "sharing", "missing", "shops"}

func newVerdict(record *Record) *Verdict {
	v := &Verdict{Tests: map[Promise]int{}, Seen: map[string]map[string]int{}}
	for _, topic := range topics {
		v.Seen[topic] = map[string]int{}
	}
	for _, life := range record.Lives {
		for _, post := range life.Posts {
			v.Seen["batches"][post.outcome()]++
		}
	}
	for _, fault := range record.Faults {
		v.Seen["faults"][fmt.Sprint(fault.Part, " ", fault.Kind)]++
	}
	if record.Tunnels > 0 {
		v.Seen["faults"]["tunnel through the proxy"] = record.Tunnels
	}
	for _, kind := range record.Sequences {
		v.Seen["faults"][fmt.Sprint("sequence ", kind)]++
	}
	for _, x := range record.Exchanges {
		if x.Refused {
			v.Seen["questions"]["refused"]++
			continue
		} else if x.Failure != "" {
			v.Seen["questions"]["failed"]++
			continue
		}
		v.Seen["questions"][x.class()]++
		if x.History != nil {
			continue
		}
		status, snapshots, missing := x.scope()
		if x.Answer != nil {
			v.Seen["selections"][x.selection()]++
		}
		if x.unverified() {
			status = "unverified"
		}
		v.Seen["answers"][string(status)]++
		if x.InCrowd && x.Question.Wait == 0 && x.Question.Plan != "tput" {
			v.Seen["waits"][x.punctuality()]++
		}
		if x.Answer != nil {
			v.Seen["rounds"][fmt.Sprint("in ", x.Answer.Rounds)]++
		}
		if x.Answer != nil && x.Answer.Explain != nil && len(x.Answer.Explain.Rounds) > 0 {
			v.Seen["openings"][x.Answer.Explain.Rounds[0].Purpose]++
			v.Seen["sharing"][x.sharing()]++
		}
		for _, m := range missing {
			kind := string(m.Reason)
			if m.Violation != "" {
				kind = fmt.Sprintf("violation (%s)", m.Violation)
			}
			if _, bounded := snapshots[m.Branch]; bounded {
				kind += " but bounded"
			}
			if m.Reason == client.Late && record.leftAlone(m.Branch, x) {
				kind = "late though left alone"
			}
			v.Seen["missing"][kind]++
		}
	}
	return v
}

// leftAlone reports whether no fault was done to a branch or any coordinator during a question with no wait, or shortly before it.
func (r *Record) leftAlone(branch string, x *Exchange) bool {
	return x.Question.Wait == 0 && branch != r.Rogue && !slices.ContainsFunc(r.Faults, func(f *Fault) bool {
		return r.concerns(f, branch) && f.overlaps(x.oldest().Add(-f.aftermath()), x.Received)
	})
}

// concerns reports whether a fault was done to a branch, or to any coordinator.
func (r *Record) concerns(f *Fault, branch string) bool {
	return f.Part == coordinatorPart || f.Part == branchPart && r.Branches[f.Index] == branch
}

// Broken counts the violations of each promise.
func (v *Verdict) Broken() map[Promise]int {
	broken := map[Promise]int{}
	for _, violation := range v.Violations {
		broken[violation.Promise]++
	}
	return broken
}

// Print writes the verdict for a person, with the first few violations of each promise.
func (v *Verdict) Print(w io.Writer, few int) {
	for _, topic := range topics {
		total, parts := 0, []string{}
		for _, kind := range slices.Sorted(maps.Keys(v.Seen[topic])) {
			total += v.Seen[topic][kind]
			parts = append(parts, fmt.Sprint(v.Seen[topic][kind], " ", kind))
		}
		fmt.Fprintf(w, "%-10s %8d  %s\n", topic, total, strings.Join(parts, ", "))
	}
	fmt.Fprintf(w, "\n%-15s %10s %10s\n", "promise", "tests", "broken")
	broken := v.Broken()
	for _, promise := range slices.Concat(promises, shopsPromises()) {
		fmt.Fprintf(w, "%-15s %10d %10d\n", promise, v.Tests[promise], broken[promise])
	}
	shown := map[Promise]int{}
	for _, violation := range v.Violations {
		shown[violation.Promise]++
		if shown[violation.Promise] <= few {
			fmt.Fprintf(w, "\n%s broken at %s by %s:\n  %s\n", violation.Promise, violation.At.Format("15:04:05.000"), violation.Where, violation.What)
		}
	}
}

func (p Post) outcome() string {
	switch {
	case p.Status == 0:
		return "unanswered"
	case p.Changed:
		return "changed"
	case p.Expected > 0:
		return "gaps"
	case p.Epoch == "":
		return "refused"
	case p.Duplicate:
		return "duplicates"
	}
	return "applied"
}

func (x *Exchange) class() string {
	switch q := x.Question; {
	case x.History != nil:
		return "history"
	case x.Points > 0:
		return "history's points"
	case x.Standing != "":
		return "standing"
	case x.Sums:
		return "traffic"
	case x.Item != nil:
		return "item"
	case q.Last != 0:
		return "last"
	case x.windowed():
		return "window"
	case q.Plan == "tput":
		return "tput"
	case x.Answer.Explain != nil && x.Answer.Explain.Familiar:
		return "familiar"
	}
	return "first-time"
}

func (x *Exchange) selection() string {
	switch q := x.Question; {
	case q.ByRise:
		return "by rise (" + string(x.Answer.Status) + ")"
	case q.Compare != 0:
		return "compared"
	case q.ByPath:
		return "by path"
	case q.Depth > 0 && filtered(q):
		return "filtered and grouped"
	case q.Depth > 0:
		return "grouped"
	case filtered(q):
		return "filtered"
	}
	return "plain"
}

// punctuality says whether a question was answered within the 20 s for which it was admitted. That is an estimate, and no promise.
func (x *Exchange) punctuality() string {
	if x.Received.Sub(x.Sent) > 20*time.Second {
		return "beyond the budget"
	}
	return "within the budget"
}

func (x *Exchange) sharing() string {
	switch {
	case x.Answer.AgeSeconds > 0:
		return "from an earlier answer"
	case x.Answer.Explain.SharedBy > 1:
		return "in shared rounds"
	}
	return "alone"
}

func (x *Exchange) outcome() string {
	if x.Failure != "" {
		return "failed: " + x.Failure
	}
	status, _, missing := x.scope()
	text := "was " + string(status)
	if x.Answer != nil {
		text += fmt.Sprintf(" in %d rounds", x.Answer.Rounds)
	}
	for _, m := range missing[:min(len(missing), 5)] {
		text += fmt.Sprintf(", %s %s", m.Branch, m.Reason)
		if m.Detail != "" && m.Reason != client.Unreachable {
			text += " (" + m.Detail + ")"
		}
	}
	return text
}

// String gives the question, leaving out what it does not set.
func (x *Exchange) String() string {
	q := x.Question
	text := fmt.Sprintf("coordinator=%d by=%s k=%d", x.Coordinator, q.By, q.K)
	add := func(name string, value any, set bool) {
		if set {
			text += fmt.Sprintf(" %s=%.60s", name, fmt.Sprint(value))
		}
	}
	add("via", x.asked(), x.Via != nil)
	add("of", q.Of, q.Of != "")
	add("key", x.Key, x.Key != "")
	add("sums", "true", x.Sums)
	add("points", fmt.Sprint(x.Points, " ", x.Period), x.Points > 0)
	add("standing", x.Standing, x.Standing != "")
	add("prefix", q.Prefix, q.Prefix != "")
	add("contains", q.Contains, q.Contains != nil)
	add("exclude", q.Exclude, q.Exclude != nil)
	add("suffix", q.Suffix, q.Suffix != nil)
	add("depth", q.Depth, q.Depth != 0)
	add("compare", q.Compare, q.Compare != 0)
	add("sort", client.ByRise, q.ByRise)
	add("group", "path", q.ByPath)
	add("where", q.Where, q.Where != nil)
	add("since", q.Since.Format(time.TimeOnly), !q.Since.IsZero())
	add("until", q.Until.Format(time.TimeOnly), !q.Until.IsZero())
	add("last", q.Last, q.Last != 0)
	add("widen", q.Widen, q.Widen)
	add("also", q.Also, q.Also != nil)
	add("wait", q.Wait, q.Wait != 0)
	add("max_age", q.MaxAge, q.MaxAge != 0)
	add("plan", q.Plan, q.Plan != "")
	add("alpha", q.Alpha, q.Alpha != 0)
	add("cold", q.Cold, q.Cold)
	return text
}
