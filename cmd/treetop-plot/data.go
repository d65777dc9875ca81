package main

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/lab/bench"
)

// A phase is one result, with the fleet that it was measured on.
type phase struct {
	bench.Result
	fleet bench.FleetReport
}

func (p phase) title() string {
	f := p.fleet
	hosts := fmt.Sprintf("on %d hosts", f.Hosts)
	switch f.Hosts {
	case 0:
		hosts = "simulated"
	case 1:
		hosts = "on one host"
	}
	title := fmt.Sprintf("%s: %d branches × %s counters × %g updates/s, %s",
		cmp.Or(p.Name, p.Phase), f.Traffic.Branches-len(f.LeftOut), short(float64(f.MeanCounters)), f.Traffic.Rate, hosts)
	if p.late() {
		title += " *"
	}
	return title
}

func (p phase) late() bool { return p.Simulated == nil && !p.KeptTime }

// lateNote explains the asterisk in a title, if there is one.
func lateNote(phases []phase) string {
	if slices.ContainsFunc(phases, phase.late) {
		return "\n* The link emulator ran late, so these waits are too long by an unknown amount."
	}
	return ""
}

// splitClass returns the two parts of a class's name, such as "familiar, small" and " (rush)".
func splitClass(name string) (class, period string) {
	class, _, _ = strings.Cut(name, " (")
	return class, name[len(class):]
}

// readPhases reads REPORT or REPORT:ROW,ROW. The report may be compressed with gzip.
func readPhases(source string) (phases []phase, err error) {
	path, rows, _ := strings.Cut(source, ":")
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var text io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		text, err = gzip.NewReader(file)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	var report bench.Report
	if err := json.NewDecoder(text).Decode(&report); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, result := range report.Phases {
		if len(result.Questions) > 0 && (rows == "" || slices.Contains(strings.Split(rows, ","), result.Name)) {
			phases = append(phases, phase{result, report.Fleet})
		}
	}
	if len(phases) == 0 {
		return nil, fmt.Errorf("%s: no such row has any questions", source)
	}
	return phases, nil
}
