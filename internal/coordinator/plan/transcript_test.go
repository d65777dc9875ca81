package plan

import (
	"fmt"
	"slices"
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
//	survey             the coordinator makes a catalogue
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata/transcripts", func(t *testing.T, path string) {
		d := newDesk(nil, Link{RTT: .3, Up: 1000, Down: 1000, Share: 1})
		datadriven.RunTest(t, path, func(t *testing.T, step *datadriven.TestData) string {
			switch step.Cmd {
			case "count":
				for line := range strings.Lines(step.Input) {
					fields, counts := strings.Fields(line), map[string]uint64{}
					for _, field := range fields[1:] {
						key, n, _ := strings.Cut(field, "=")
						counts[key], _ = strconv.ParseUint(n, 10, 64)
					}
					if d.number(fields[0]) < 0 {
						d.sites, d.views[0].reports = append(d.sites, newSite(fields[0], map[string]uint64{})), append(d.views[0].reports, nil)
					}
					d.sites[d.number(fields[0])].add(counts)
				}
			case "forget":
				d.sites[d.number(step.CmdArgs[0].Key)].forget()
			case "survey":
				d.survey(t, 1)
			case "ask":
				return d.transcribe(t, step)
			default:
				step.Fatalf(t, "unknown command")
			}
			return ""
		})
	})
}

func (d *desk) number(name string) int {
	return slices.IndexFunc(d.sites, func(s *site) bool { return s.name == name })
}

func (d *desk) transcribe(t *testing.T, step *datadriven.TestData) string {
	var k int
	var absent []int
	var name string
	step.ScanArgs(t, "k", &k)
	if step.MaybeScanArgs(t, "absent", &name) {
		absent = append(absent, d.number(name))
	}
	var result Result
	var r *run
	if branches := d.branches(0); step.HasArg("tput") {
		r = d.run(d.tput(0, k, branches, 0.5), 0, branches)
		result = r.finish(t, k)
	} else {
		result, r = d.ask(t, 0, k, 20, absent...)
	}
	var out strings.Builder
	for i, round := range r.rounds {
		fmt.Fprintf(&out, "round %d, %s:", i+1, round.Purpose)
		for b, read := range round.Reads {
			if read != nil {
				fmt.Fprint(&out, " ", d.sites[b].name)
			}
		}
		fmt.Fprintln(&out)
	}
	for _, row := range result.Rows() {
		fmt.Fprintf(&out, "%s %d..%d certain=%v\n", row.Key, row.Lower, row.Upper, result.Certain(row))
	}
	// The bound on the rest has been checked, and its value moves with every change of tuning.
	_, bounded := result.Rest()
	fmt.Fprintf(&out, "exact=%v bounded=%v\n", result.Exact(), bounded)
	return out.String()
}
