package topk

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
)

// TestTranscripts plays the scenarios in testdata. Run it with -rewrite to see a change of plan as a diff.
//
//	count              lines of "BRANCH KEY=N ...", added to the branches
//	ask k=N [tput] [absent=BRANCH]
//	forget BRANCH      the branch loses its bases
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata/transcripts", func(t *testing.T, path string) {
		var sites []*site
		byName, v := map[string]*site{}, &view{}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			switch d.Cmd {
			case "count":
				for line := range strings.Lines(d.Input) {
					fields, counts := strings.Fields(line), map[string]uint64{}
					for _, field := range fields[1:] {
						key, n, _ := strings.Cut(field, "=")
						counts[key], _ = strconv.ParseUint(n, 10, 64)
					}
					if byName[fields[0]] == nil {
						byName[fields[0]] = newSite(fields[0], map[string]uint64{})
						sites, v.reports = append(sites, byName[fields[0]]), append(v.reports, nil)
					}
					byName[fields[0]].add(counts)
				}
			case "forget":
				byName[d.CmdArgs[0].Key].reporter.bases.views = nil
			case "ask":
				return transcribe(t, d, sites, v)
			default:
				d.Fatalf(t, "unknown command")
			}
			return ""
		})
	})
}

func transcribe(t *testing.T, d *datadriven.TestData, sites []*site, v *view) string {
	var k int
	var absent string
	d.ScanArgs(t, "k", &k)
	d.MaybeScanArgs(t, "absent", &absent)
	branches := v.branches(sites, plainLink)
	for b := range branches {
		branches[b].Absent = branches[b].Name == absent
	}
	adaptive := NewAdaptive(k, testSecret, branches, Options{Memory: v.memory, Budget: 20})
	q := adaptive.Question
	if d.HasArg("tput") {
		q = NewTPUT(k, testSecret, branches, 0.5)
	}
	var out strings.Builder
	r := newRun(q, sites, 1, 0)
	result := r.finish(t)
	for i, round := range r.rounds {
		fmt.Fprintf(&out, "round %d, %s:", i+1, round.Purpose)
		for b, ask := range round.Asks {
			if ask != nil {
				fmt.Fprint(&out, " ", sites[b].name)
			}
		}
		fmt.Fprintln(&out)
	}
	for _, row := range result.Rows {
		fmt.Fprintf(&out, "%s %d..%d certain=%v\n", row.Key, row.Lower, row.Upper, result.Certain(row))
	}
	fmt.Fprintf(&out, "exact=%v unbounded=%v unlisted<=%d\n", result.Exact, result.Unbounded, result.Rest)
	if !d.HasArg("tput") {
		v.learn(adaptive.Lesson())
	}
	return out.String()
}
