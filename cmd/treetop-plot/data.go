package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/jszwec/csvutil"

	"github.com/fernway/treetop/internal/lab/bench"
)

// A row is one class of questions in one phase of a run.
type row struct {
	setting
	Class string `csv:"class"`
	// K is that of the slowest question.
	K int `csv:"k"`
	// LinkBytes is the median, for questions asked alone, of the wire bytes on one of the slowest links.
	LinkBytes int64 `csv:"link_bytes"`
	// Waits are those that were finite. Infinite has how long the other questions took to fail or to come back incomplete.
	Waits    seconds `csv:"waits"`
	Infinite seconds `csv:"infinite"`
}

// A setting is what the rows of one phase have in common.
type setting struct {
	Number   int     `csv:"number"`
	Phase    string  `csv:"phase"`
	Shape    string  `csv:"shape"`
	Branches int     `csv:"branches"`
	Counters int64   `csv:"counters"`
	Rate     float64 `csv:"rate"`
	Hosts    int     `csv:"hosts"`
	Faults   bool    `csv:"faults"`
	KeptTime bool    `csv:"kept_time"`

	CoordinatorCores float64 `csv:"coordinator_cores"`
	CoordinatorBytes int64   `csv:"coordinator_bytes"`
}

type phase struct {
	setting
	rows []row
}

// seconds are rising, and written with spaces between them.
type seconds []float64

func (s seconds) MarshalText() ([]byte, error) {
	return []byte(strings.Trim(fmt.Sprintf("%.3f", []float64(s)), "[]")), nil
}

func (s *seconds) UnmarshalText(text []byte) error {
	for _, field := range strings.Fields(string(text)) {
		x, err := strconv.ParseFloat(field, 64)
		if err != nil {
			return err
		}
		*s = append(*s, x)
	}
	return nil
}

func (r row) asked() int { return len(r.Waits) + len(r.Infinite) }

// quantile returns the least wait that a share q of the waits do not exceed.
func (r row) quantile(q float64) float64 {
	if i := int(math.Ceil(q*float64(r.asked())-1e-9)) - 1; i < len(r.Waits) {
		return r.Waits[i]
	}
	return math.Inf(1)
}

func (s setting) kind() string {
	kind, _, _ := strings.Cut(s.Phase, ",")
	return kind
}

// scale says how large the fleet was.
func (s setting) scale() string {
	return fmt.Sprintf("%d branches × %s counters × %g updates/s", s.Branches, short(float64(s.Counters)), s.Rate)
}

// keep boils a benchmark's report down to rows.
func keep(to, from string) error {
	text, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	var report bench.Report
	if err := json.Unmarshal(text, &report); err != nil {
		return fmt.Errorf("%s: %w", from, err)
	}
	var rows []row
	fleet := report.Fleet
	for i, p := range report.Phases {
		s := setting{
			Number: i + 1, Phase: p.Phase, Shape: cmp.Or(fleet.Traffic.Shape, "real"), Branches: fleet.Traffic.Branches,
			// Hosts that have started again do not know what they loaded.
			Counters: cmp.Or(fleet.MeanCounters, int64(fleet.Traffic.Counters)),
			Rate:     fleet.Traffic.Rate, Hosts: fleet.Hosts, Faults: len(p.Conditions) > 0 || p.Restarts > 0, KeptTime: p.KeptTime,
			CoordinatorCores: math.Round(p.Coordinators.Cores*100) / 100, CoordinatorBytes: p.Coordinators.Bytes,
		}
		for _, class := range p.Classes {
			r := row{setting: s, Class: class.Name, K: class.Slowest.K, LinkBytes: class.LinkBytes}
			for _, q := range p.Questions {
				switch {
				case q.Class != class.Name:
				case math.IsInf(float64(q.Wait), 1):
					r.Infinite = append(r.Infinite, q.Took)
				default:
					r.Waits = append(r.Waits, float64(q.Wait))
				}
			}
			slices.Sort(r.Waits)
			slices.Sort(r.Infinite)
			rows = append(rows, r)
		}
		fmt.Printf("%s:%d is %s\n", to, s.Number, s.Phase)
	}
	if text, err = csvutil.Marshal(rows); err != nil {
		return err
	}
	return os.WriteFile(to, text, 0o644)
}

// readPhases reads RUN.csv or RUN.csv:N.
func readPhases(source string) (phases []phase, err error) {
	path, number, _ := strings.Cut(source, ":")
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var rows []row
	if err := csvutil.Unmarshal(text, &rows); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, r := range rows {
		if number != "" && number != strconv.Itoa(r.Number) {
			continue
		}
		if len(phases) == 0 || phases[len(phases)-1].setting != r.setting {
			phases = append(phases, phase{setting: r.setting})
		}
		last := &phases[len(phases)-1]
		last.rows = append(last.rows, r)
	}
	if len(phases) == 0 {
		return nil, fmt.Errorf("%s: no such phase has any questions", source)
	}
	return phases, nil
}
