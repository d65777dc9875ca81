package coordinator

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/coordinator/question"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

func standingDesc(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("treetop_standing_"+name, help, append([]string{"question"}, labels...), nil)
}

var (
	upDesc       = standingDesc("up", "1 if the last asking gave an answer. If not, the other series are those of an earlier one, or absent.")
	ageDesc      = standingDesc("age_seconds", "How long ago the answer's snapshots were asked for.")
	exactDesc    = standingDesc("exact", "1 if the answer is exact, and 0 if it is incomplete.")
	missingDesc  = standingDesc("missing_branches", "Branches that are missing from the answer.")
	doubtDesc    = standingDesc("unverified", "1 if the coordinator cannot confirm its roster, or save what it has counted. The answer is then incomplete.")
	gapDesc      = standingDesc("gap_branches", "Those of the missing branches that answered, but lack lines of their logs.")
	servedDesc   = standingDesc("bytes_served_branches", "Branches whose logs give the bytes that were served, and not those that were fetched.")
	notFedDesc   = standingDesc("not_fed_branches", "Branches whose shipper has stopped or is far behind, so that their counts are old.")
	unlistedDesc = standingDesc("unlisted_upper", "The most that a key which is not listed can have. +Inf means unbounded.")
	trafficDesc  = standingDesc("traffic", "The sum over every selected key, to about seven digits. Unless the answer is exact, it may lack that of missing branches.")
	sampledDesc  = standingDesc("traffic_is_estimate", "1 if the traffic and its sources rest on a sample of some branch's keys, and absent otherwise.")
	windowDesc   = standingDesc("window_seconds", "How long the answer's window is, if it has a start. That of last=15m is 15 to 20 minutes.")
	lossDesc     = standingDesc("written_off_branches", "Branches with an accepted loss or gap that could have changed the figures.")
	removedDesc  = standingDesc("removed_branches", "Branches that were taken off the roster, and whose counts the figures lack.")
	closedDesc   = standingDesc("closed_branches", "Branches that the question leaves out because they are closed.")
	countingDesc = standingDesc("closed_but_counting_branches", "Branches that were closed for all of the window, yet have counts in it.")
	lateDesc     = standingDesc("late_start_branches", "Branches that were not counting yet when the window began.")
	partlyDesc   = standingDesc("partly_counted_branches", "Branches that have not counted all of a counter in the window.", "counter")

	branchesDesc = standingDesc("branches", "Branches that the question covers.")
	answeredDesc = standingDesc("answered_branches", "Those of them that answered, in full or with what they have.")
	whoDesc      = standingDesc("missing_branch", "1 for each of the first 20 missing branches.", "branch", "cause")
	neededDesc   = standingDesc("needed_to_change", "The least that the branches that did not answer would need of an unlisted key, beyond a listed one, to change the list.")
	carriedDesc  = standingDesc("others_share_estimate", "An estimate of the share of the traffic that the branches that did not answer usually carry.")

	sourceDesc        = standingDesc("source_traffic", "The sum over every selected key at the branches that have a value of a label, for the 100 largest. Missing branches add nothing.", "label", "value")
	sourceMissingDesc = standingDesc("source_missing_branches", "How many of those branches did not answer.", "label", "value")
	fileDesc          = prometheus.NewDesc("treetop_standing_file_valid", "0 if the file of standing questions cannot be used, so that its last good version is in force.", nil, nil)

	totalDesc        = standingDesc("answered_total", "The key's total in the ranked counter over the branches that answered, if that is known.", "key")
	amongDesc        = standingDesc("certain_among_answered", "1 if the key is proven to be in the top k of the branches that are not missing.", "key")
	rankDesc         = standingDesc("rank", "A listed key's place, from 1.", "key")
	certainDesc      = standingDesc("certain", "1 if the key is proven to be in the top k.", "key")
	hitRatioDesc     = standingDesc("hit_ratio", "The share of the key's requests that were not misses, at the branches that answered.", "key")
	byteHitRatioDesc = standingDesc("byte_hit_ratio", "The share of the key's bytes that were saved, at the branches that answered.", "key")
	lowerDesc        = standingDesc("lower", "The least that the key has of a counter. In an exact answer it is the total.", "key", "counter")
	upperDesc        = standingDesc("upper", "The most that the key has of a counter. +Inf means unbounded.", "key", "counter")

	beforeLowerDesc  = standingDesc("before_lower", "The least that the key had in the earlier window.", "key")
	beforeUpperDesc  = standingDesc("before_upper", "The most that the key had in the earlier window. +Inf means unbounded.", "key")
	beforeWindowDesc = standingDesc("before_window_seconds", "How long the earlier window is.")
	beforePartlyDesc = standingDesc("before_partly_counted_branches", "Branches that have not counted all of the ranked counter in the earlier window.")
	beforeLossDesc   = standingDesc("before_written_off_branches", "Branches with an accepted loss or gap in the earlier window.")
	beforeLateDesc   = standingDesc("before_late_start_branches", "Branches that were not counting yet when the earlier window began.")
	beforeServedDesc = standingDesc("before_bytes_served_branches", "Branches whose bytes in the earlier window are those served, and not those fetched.")
)

// namedMissing bounds the series of a question that name a branch, since an outage would make thousands.
const namedMissing = 20

// namedSources bounds those of each label in sources. A question about traffic has every branch.
const namedSources = 100

// mostSeries returns how many series a question can have in one scrape.
func mostSeries(q *question.Request) int {
	const ofQuestion, ofComparison, ofKey = 21 + namedMissing, 5, 6
	columns := q.Also.With(q.Selection.Counter)
	series := ofQuestion + 2*namedSources*len(q.Sources) + columns.Counters().Len()
	if columns.Has(item.Before) {
		series += ofComparison
	}
	return series + cmp.Or(q.Rises, q.K)*(ofKey+2*columns.Len())
}

// A gauger adds a gauge to a scrape.
type gauger func(desc *prometheus.Desc, value float64, labels ...string)

// of returns a gauger that puts some labels before those that it is given.
func (gauge gauger) of(first ...string) gauger {
	return func(desc *prometheus.Desc, value float64, labels ...string) {
		gauge(desc, value, slices.Concat(first, labels)...)
	}
}

// scrape serves what collect gives, which is at most so many series.
func scrape(w http.ResponseWriter, r *http.Request, series int, collect func(gauger)) error {
	// A scrape holds all of its series until it has been read.
	const seriesBytes = 500
	if err := engine.Reserve(r.Context(), seriesBytes*series); err != nil {
		return err
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(undescribed(func(metrics chan<- prometheus.Metric) {
		collect(func(desc *prometheus.Desc, value float64, labels ...string) {
			kind := prometheus.GaugeValue
			if desc == totalDesc {
				kind = prometheus.UntypedValue // Prometheus reserves the ending _total, among typed metrics, for counters
			}
			metric, err := prometheus.NewConstMetric(desc, kind, value, labels...)
			if err != nil {
				metric = prometheus.NewInvalidMetric(desc, err)
			}
			metrics <- metric
		})
	}))
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(w, r)
	return nil
}

// An undescribed collector is not run as it is registered.
type undescribed func(chan<- prometheus.Metric)

func (undescribed) Describe(chan<- *prometheus.Desc)           {}
func (c undescribed) Collect(metrics chan<- prometheus.Metric) { c(metrics) }

// serveStandingMetrics serves the newest answers. They have a page of their own, since their
// keys come and go: an operator may want to keep them for less long than the coordinator's health.
func (n *Node) serveStandingMetrics(w http.ResponseWriter, r *http.Request) error {
	label := func(key string) string { return maskTokens(n.config.Identity.Secret(), key) }
	// Whole keys are off because Prometheus would keep and show signed URLs. Ask for them where queries hold no secrets (journal 502).
	query := httpapi.ParseQuery(r)
	if keys := query.Text("keys"); keys == "whole" {
		label = func(key string) string { return key }
	} else if query.Has("keys") {
		query.Failf("keys must be whole, or be left out, not %q", keys)
	}
	if err := query.Err(); err != nil {
		return err
	}
	file, series := n.standing.Load(), 1
	for _, s := range file.questions {
		series += s.series
	}
	return scrape(w, r, series, func(gauge gauger) {
		if n.config.StandingFile != "" {
			gauge(fileDesc, oneIf(file.failure == nil))
		}
		for _, s := range file.questions {
			n.collectStanding(s, gauge.of(s.name), label)
		}
	})
}

// longestShown is the longest value in a key that is taken to be no secret.
const longestShown = 8

// pathToken finds the values in a path: those of ;jsessionid=… or /hdntl=…/, and the rest of a JSON Web Token.
// The first kind may be base64, and so goes on past a slash.
var pathToken = regexp.MustCompile(`(;[\w.-]{0,16}=)([^;&]*)|(=|%3[Dd]|eyJ)([^/;&]*)`)

// restOfToken finds what may be more of a value in base64, further on in its path.
var restOfToken = regexp.MustCompile(fmt.Sprintf(`/[A-Za-z0-9+%%~]{%d,}`, longestShown+1))

// maskTokens replaces each longer value by a keyed hash of it. Keys stay distinct, since a hash is itself longer than that.
func maskTokens(secret item.Secret, key string) string {
	mask := func(value string) string { return fmt.Sprintf("~%x", secret.ID([]byte(value)).Append(nil)[:6]) }
	path, query, found := strings.Cut(key, "?")
	maskFound := func(token string) string {
		parts := pathToken.FindStringSubmatch(token)
		if value := parts[2] + parts[4]; len(value) > longestShown {
			return parts[1] + parts[3] + mask(value)
		}
		return token
	}
	path = pathToken.ReplaceAllStringFunc(path, maskFound)
	if at := pathToken.FindStringIndex(path); at != nil {
		path = path[:at[0]] + restOfToken.ReplaceAllStringFunc(path[at[0]:], func(more string) string { return "/" + mask(more) })
	}
	if !found {
		return path
	}
	parameters := strings.Split(query, "&")
	for i, parameter := range parameters {
		// A token may stand alone, and end in the padding of base64.
		name, value, _ := strings.Cut(parameter, "=")
		name += "="
		if strings.Trim(value, "=") == "" {
			name, value = "", parameter
		}
		if len(value) > longestShown {
			value = mask(value)
		}
		parameters[i] = pathToken.ReplaceAllStringFunc(name, maskFound) + value
	}
	return path + "?" + strings.Join(parameters, "&")
}

func (n *Node) collectStanding(s *standingQuestion, gauge gauger, label func(key string) string) {
	state := n.stateOf(s)
	a, traffic := state.answer, state.traffic
	if n.ledger.Outdated() != nil {
		a, traffic = nil, nil
	}
	gauge(upDesc, oneIf((a != nil || traffic != nil) && state.failure == nil))
	if traffic != nil {
		gauge(ageDesc, n.ageSeconds(state))
		collectTraffic(traffic, gauge)
	}
	if a == nil {
		return
	}
	gauge(ageDesc, n.ageSeconds(state))
	collectAnswer(a, gauge, label)
}

// collectCaveats gives all that an answer of any kind says against its own figures.
func collectCaveats(status client.Status, missing []client.Missing, doubt *client.Unverified, coverage client.Coverage, gauge gauger) {
	gauge(exactDesc, oneIf(status == client.Exact))
	gauge(missingDesc, float64(len(missing)))
	gaps := 0.0
	for i, m := range missing {
		gaps += oneIf(m.Gap && !m.NotCounted)
		if i < namedMissing {
			gauge(whoDesc, 1, m.Branch, m.Why())
		}
	}
	gauge(gapDesc, gaps)
	gauge(doubtDesc, oneIf(doubt != nil))
	gauge(servedDesc, float64(cmp.Or(coverage.BytesServed, &client.BytesServed{}).Branches))
	gauge(lossDesc, float64(len(coverage.WrittenOff)))
	gauge(removedDesc, float64(len(coverage.Removed)))
	gauge(closedDesc, float64(len(coverage.Closed)))
	gauge(countingDesc, float64(len(coverage.ClosedButCounting)))
	gauge(notFedDesc, float64(len(coverage.NotFed)))
	gauge(lateDesc, float64(cmp.Or(coverage.LateStart, &client.LateStart{}).Branches))
	for counter, partial := range coverage.PartlyCounted {
		gauge(partlyDesc, float64(partial.Branches), counter)
	}
}

// collectTraffic leaves the groups' figures to /metrics/branches.
func collectTraffic(t *client.Traffic, gauge gauger) {
	collectCaveats(t.Status, t.Missing, t.Unverified, t.Coverage, gauge)
}

func collectAnswer(a *engine.Answer, gauge gauger, label func(key string) string) {
	collectCaveats(a.Status, a.Missing, a.Unverified, a.Coverage, gauge)
	gauge(branchesDesc, float64(a.Branches))
	turnout := cmp.Or(a.Answered, &client.Turnout{Branches: a.Branches})
	gauge(answeredDesc, float64(turnout.Branches))
	if turnout.Branches < a.Branches {
		gauge(neededDesc, toFloat(turnout.NeededToChange, big.ToNegativeInf))
		gauge(carriedDesc, turnout.OthersShareEstimate)
	}
	gauge(unlistedDesc, atMost(a.UnlistedUpper))
	if a.Sort != client.ByRise && (a.LateStart == nil || !a.LateStart.NothingCounted) {
		gauge(trafficDesc, a.AllTraffic)
	}
	if a.Before != nil {
		gauge(beforeWindowDesc, a.Before.Until.Sub(a.Before.Since).Seconds())
		gauge(beforePartlyDesc, float64(a.Before.PartlyCounted[a.By].Branches))
		gauge(beforeLossDesc, float64(len(a.Before.WrittenOff)))
		gauge(beforeLateDesc, float64(cmp.Or(a.Before.LateStart, &client.LateStart{}).Branches))
		gauge(beforeServedDesc, float64(cmp.Or(a.Before.BytesServed, &client.BytesServed{}).Branches))
	}
	if a.TrafficIsEstimate {
		gauge(sampledDesc, 1)
	}
	if a.Since != nil {
		gauge(windowDesc, a.Seconds)
	}
	for by, sources := range a.Sources {
		for _, source := range sources[:min(namedSources, len(sources))] {
			gauge(sourceDesc, source.Traffic, by, source.Value)
			gauge(sourceMissingDesc, float64(source.Missing), by, source.Value)
		}
	}
	for _, it := range a.Items {
		key := label(it.Key)
		gauge(rankDesc, float64(it.Rank), key)
		gauge(certainDesc, oneIf(it.Certain), key)
		gauge(amongDesc, oneIf(it.CertainAmongAnswered), key)
		if total := it.AnsweredTotal(); total != nil {
			gauge(totalDesc, toFloat(*total, big.ToNegativeInf), key)
		}
		if it.Before != nil {
			gauge(beforeLowerDesc, toFloat(it.Before.Lower, big.ToNegativeInf), key)
			gauge(beforeUpperDesc, atMost(a.EarlierFigure(it).Upper()), key)
		}
		ratios := cmp.Or(it.Answered, &client.Answered{})
		if len(a.Missing) == 0 {
			ratios = &client.Answered{HitRatio: it.HitRatio, ByteHitRatio: it.ByteHitRatio}
		}
		if ratios.HitRatio != nil {
			gauge(hitRatioDesc, *ratios.HitRatio, key)
		}
		if ratios.ByteHitRatio != nil {
			gauge(byteHitRatioDesc, *ratios.ByteHitRatio, key)
		}
		for counter, b := range question.BoundsOf(a.By, it) {
			gauge(lowerDesc, toFloat(b.Lower, big.ToNegativeInf), key, counter)
			gauge(upperDesc, atMost(a.Figure(counter, b).Upper()), key, counter)
		}
	}
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

func atMost(upper *client.Count) float64 {
	if upper == nil {
		return math.Inf(1)
	}
	return toFloat(*upper, big.ToPositiveInf)
}

// toFloat rounds a count in one direction, so that a bound above 2^53 is still a bound.
func toFloat(n client.Count, mode big.RoundingMode) float64 {
	const float64Digits = 53
	rounded, _ := new(big.Float).SetPrec(float64Digits).SetMode(mode).SetUint64(uint64(n)).Float64()
	return rounded
}
