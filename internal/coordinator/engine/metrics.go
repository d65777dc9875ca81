package engine

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/schedule"
)

type metrics struct {
	questions *prometheus.CounterVec
	waits     *prometheus.HistogramVec
	rounds    *prometheus.CounterVec
	missing   *prometheus.CounterVec
	calls     prometheus.Counter
}

// usage is the scheduler's, with the time that it has been at work.
type usage struct {
	schedule.Usage
	busy time.Duration
}

func (e *Engine) usage() (u usage) {
	e.locked(func(time.Time) { u = usage{e.scheduler.Usage(), e.busy} })
	return u
}

func newMetrics(r prometheus.Registerer, usage func() usage, limits func() []string) metrics {
	f := promauto.With(r)
	m := metrics{
		questions: f.NewCounterVec(prometheus.CounterOpts{
			Name: "treetop_questions_total", Help: "Questions, by outcome: exact, incomplete, refused or failed.",
		}, []string{"outcome"}),
		waits: f.NewHistogramVec(prometheus.HistogramOpts{
			Name: "treetop_question_seconds", Help: "The wait for an answer, by class: familiar, first_time, recent (within max_age) or tput.",
			Buckets: []float64{.05, .5, .65, .8, 1, 1.2, 1.5, 2, 2.5, 3.5, 5, 10, 20, 60, 300},
		}, []string{"class"}),
		rounds: f.NewCounterVec(prometheus.CounterOpts{
			Name: "treetop_answers_by_rounds_total", Help: "Answers, by class and by the rounds that they took.",
		}, []string{"class", "rounds"}),
		missing: f.NewCounterVec(prometheus.CounterOpts{
			Name: "treetop_missing_branches_total", Help: "Branches missing from answers, by reason.",
		}, []string{"reason"}),
		calls: f.NewCounter(prometheus.CounterOpts{Name: "treetop_calls_total", Help: "Calls to branches for questions and upkeep. One call may carry a round of several questions."}),
	}
	f.NewGaugeFunc(prometheus.GaugeOpts{Name: "treetop_views", Help: "Views that the coordinator remembers."},
		func() float64 { return float64(usage().Views) })
	f.NewGaugeFunc(prometheus.GaugeOpts{Name: "treetop_view_bytes", Help: "The memory that those views and the catalogues hold."},
		func() float64 { return float64(usage().CacheBytes) })
	f.NewGaugeFunc(prometheus.GaugeOpts{Name: "treetop_question_bytes", Help: "The memory that is set aside for the plans and replies of questions and upkeep under way."},
		func() float64 { return float64(usage().JobBytes) })
	f.NewGaugeFunc(prometheus.GaugeOpts{Name: "treetop_census_covered_ratio", Help: "The share of the branches' keys that the census knows few others to hold. It is 0 while there is no census."},
		func() float64 { return usage().Covered })
	f.NewCounterFunc(prometheus.CounterOpts{Name: "treetop_upkeep_rounds_total", Help: "Rounds spent keeping views and catalogues ready, with nobody waiting."},
		func() float64 { return float64(usage().UpkeepRounds) })
	f.NewCounterFunc(prometheus.CounterOpts{Name: "treetop_reads_total", Help: "Reads in those calls: one for each branch in each round."},
		func() float64 { return float64(usage().Reads) })
	f.NewCounterFunc(prometheus.CounterOpts{Name: "treetop_scheduler_busy_seconds_total", Help: "The time that the scheduler has been at work. It does one thing at a time, so more cores help little as this nears a second a second."},
		func() float64 { return usage().busy.Seconds() })
	f.NewCounterFunc(prometheus.CounterOpts{Name: "treetop_cores_pressed_seconds_total", Help: "The time for which calls and replies have queued for the cores while questions waited."},
		func() float64 { return usage().PressedSeconds })
	f.NewCounterFunc(prometheus.CounterOpts{Name: "treetop_port_busy_seconds_total", Help: "The time that calls are planned to take of the port, by --port-pps and --port-kbps."},
		func() float64 { return usage().PortSeconds })
	f.NewCounterFunc(prometheus.CounterOpts{Name: "treetop_evicted_report_bytes_total", Help: "The reports that views in regular use have lost for lack of --memory. The links carry them again."},
		func() float64 { return float64(usage().EvictedBytes) })
	for _, name := range []string{LimitCores, LimitMemory, LimitPort, LimitScheduler} {
		opts := prometheus.GaugeOpts{Name: "treetop_limited", Help: "1 if that part of the coordinator's host has held up its answers in the last hour.", ConstLabels: prometheus.Labels{"by": name}}
		f.NewGaugeFunc(opts, func() float64 {
			if slices.Contains(limits(), name) {
				return 1
			}
			return 0
		})
	}
	// A series that is born at 1 has no rate, so an alert would miss its first event.
	for _, outcome := range []string{"exact", "incomplete", "refused", "failed"} {
		m.questions.WithLabelValues(outcome)
	}
	m.waits.WithLabelValues("familiar")
	return m
}

func (m metrics) answered(class string, a *client.Answer, wait time.Duration) {
	m.questions.WithLabelValues(string(a.Status)).Inc()
	m.waits.WithLabelValues(class).Observe(wait.Seconds())
	m.rounds.WithLabelValues(class, strconv.Itoa(a.Rounds)).Inc()
	for _, missing := range a.Missing {
		m.missing.WithLabelValues(missing.Why()).Inc()
	}
}

func (m metrics) failed(err error) {
	outcome := "failed"
	if errors.Is(err, schedule.ErrBusy) {
		outcome = "refused"
	}
	m.questions.WithLabelValues(outcome).Inc()
}

// CountAnswer counts a question that was answered by calls of Item. Those count nothing, since one question may need many.
func (e *Engine) CountAnswer(status client.Status) {
	e.metrics.questions.WithLabelValues(string(status)).Inc()
}

// CountFailure counts a question that ended with an error which did not come from Top.
func (e *Engine) CountFailure(err error) { e.metrics.failed(err) }
