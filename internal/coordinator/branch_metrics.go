package coordinator

// Series that name a branch. They are not on /metrics, which would then grow with the roster.

import (
	"math/big"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/question"
)

// staleAfter so many turns without a new answer, a question's traffic is no longer exported.
const staleAfter = 5

// isStale reports whether an answer of some age is too old for series that have no age beside them.
// A turn lasts as long as its asking, if that takes longer than the time between two.
func (s *standingState) isStale(age, turn time.Duration) bool {
	if s.failure == nil {
		turn = max(turn, s.took)
	}
	return age > staleAfter*turn
}

func trafficSeries(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("treetop_traffic_"+name, help, append([]string{"question", "group", "branch", "region"}, labels...), nil)
}

var (
	branchUpDesc      = prometheus.NewDesc("treetop_branch_up", "1 if the branch is up, and 0 if it is down or behind.", []string{"branch", "region"}, nil)
	branchBehindDesc  = prometheus.NewDesc("treetop_branch_behind", "1 for each branch that is behind.", []string{"branch", "region"}, nil)
	branchClosedDesc  = prometheus.NewDesc("treetop_branch_closed", "1 for each branch that is closed.", []string{"branch", "region"}, nil)
	branchWarningDesc = prometheus.NewDesc("treetop_branch_warning", "1 for each warning that a branch has.", []string{"branch", "region", "code"}, nil)

	groupMissingDesc = trafficSeries("missing_branches", "The group's branches that are missing from the answer. The other series are over those that answered.")
	groupLateDesc    = trafficSeries("late_start_branches", "Those that were not counting yet when the window began, if there are any. The rates and the share of the link are then too low.")
	groupLossDesc    = trafficSeries("written_off_branches", "Those with an accepted loss or gap in the window, if there are any. The other series lack what was lost.")
	groupSumDesc     = trafficSeries("sum", "A counter's sum in the window, unless some batch left it out. Only a question whose window has no start has it.", "counter")
	groupRateDesc    = trafficSeries("per_second", "A counter's sum in the window, divided by the window's length, unless some batch left it out.", "counter")
	groupLinkDesc    = trafficSeries("link_share", "The part of the roster's rates that bytes_missed took in the window.")
	groupNowDesc     = trafficSeries("fetching_link_share", "The part of them that a sample saw being fetched when the question was last asked, if it saw any.")
	groupHitsDesc    = trafficSeries("hit_ratio", "The share of the requests that were not misses.")
	groupBytesDesc   = trafficSeries("byte_hit_ratio", "The share of the bytes that were saved.")

	// One batch that leaves a counter out must not silence the alerts on it.
	groupLeastRateDesc = trafficSeries("least_per_second", "A lower bound that replaces treetop_traffic_per_second if some batch left the counter out.", "counter")
	groupLeastLinkDesc = trafficSeries("least_link_share", "A lower bound that replaces treetop_traffic_link_share if some batch left bytes_missed out.")
)

func (n *Node) serveBranchMetrics(w http.ResponseWriter, r *http.Request) error {
	current := n.ledger.Roster()
	region, _ := (&answer.Roster{Labels: current.Labels}).Label("region")
	// Few branches have warnings.
	series, answers := 2*len(current.Entries), map[string]*client.Traffic{}
	for _, s := range n.standingQuestions() {
		state := n.stateOf(s)
		if t := state.traffic; t != nil && !state.isStale(seconds(n.ageSeconds(state)), n.config.StandingEvery) && n.ledger.Outdated() == nil {
			series, answers[s.name] = series+len(t.Groups)*(7+len(n.config.Counters)), t
		}
	}
	return scrape(w, r, series, func(gauge gauger) {
		// Until the branches have had time to connect, all would seem to be down.
		if n.caughtUp.Load() && n.questions.IsReady() {
			for _, b := range n.branches().Branches {
				collectBranch(b, gauge.of(b.Name, b.Labels[region]))
			}
		}
		for name, t := range answers {
			for _, g := range t.Groups {
				labels := map[string]string{region: g.Labels[region]}
				labels[t.Group] = g.Name
				collectGroup(t, g, gauge.of(name, g.Name, labels[question.NameLabel], labels[region]))
			}
		}
	})
}

func collectBranch(b client.Branch, gauge gauger) {
	gauge(branchUpDesc, oneIf(b.State == client.StateUp))
	if b.Closed != nil {
		gauge(branchClosedDesc, 1)
	}
	if b.State == client.StateBehind {
		gauge(branchBehindDesc, 1)
	}
	codes := map[string]bool{}
	for _, w := range b.Warnings {
		codes[w.Code] = true
	}
	for code := range codes {
		gauge(branchWarningDesc, 1, code)
	}
}

// collectGroup gives no figure that is not known, so that a branch which is away is no quiet one.
func collectGroup(t *client.Traffic, g client.Group, gauge gauger) {
	gauge(groupMissingDesc, float64(g.Missing))
	if g.LateStart > 0 {
		gauge(groupLateDesc, float64(g.LateStart))
	}
	if g.WrittenOff > 0 {
		gauge(groupLossDesc, float64(g.WrittenOff))
	}
	if g.FetchingNow != nil {
		gauge(groupNowDesc, g.FetchingNow.LinkShare)
	}
	for desc, ratio := range map[*prometheus.Desc]*float64{groupLinkDesc: g.LinkShare, groupHitsDesc: g.HitRatio, groupBytesDesc: g.ByteHitRatio} {
		if ratio != nil {
			gauge(desc, *ratio)
		}
	}
	for counter := range g.Counters {
		f, partly := t.Figure(g, counter), slices.Contains(g.PartlyCounted, counter)
		switch sum := toFloat(f.Value(), big.ToNegativeInf); {
		case f.Kind() == client.UnknownFigure, partly && t.Seconds == 0:
		case t.Seconds == 0:
			gauge(groupSumDesc, sum, counter)
		case !partly:
			gauge(groupRateDesc, sum/t.Seconds, counter)
		default:
			gauge(groupLeastRateDesc, sum/t.Seconds, counter)
			if counter == question.FetchedCounter && g.LinkKbps > 0 {
				gauge(groupLeastLinkDesc, question.LinkShare(sum, t.Seconds, g.LinkKbps))
			}
		}
	}
}
