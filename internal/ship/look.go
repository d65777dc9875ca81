package ship

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/fernway/treetop/client"
)

// A Look reads this much from the end of a file, and parses this many of its lines.
const lookBytes, lookLines = 256 << 10, 100

// A Sample is what a shipper would make of the last lines of a log.
type Sample struct {
	// Files is how many the log has, live and rotated.
	Files                 int
	Counted, Ignored, Bad int
	FirstBad              string
	WhyBad                error
	// Uncounted are the counters that some of the lines say nothing of.
	Uncounted []string
	// Hostless means that the key of the last counted URL is only a path.
	Hostless bool
}

// Look samples the live file, or a plain rotated one if that has no lines yet. It needs no outbox, and changes nothing.
func Look(config Config) (Sample, error) {
	p, err := config.Rules.compile()
	if err != nil {
		return Sample{}, err
	}
	series, err := newSource(config.Log, config.Rotated).open()
	if err != nil {
		return Sample{}, err
	}
	defer series.close()
	sample := Sample{Files: len(series.names)}
	var newest *file
	for _, f := range series.files {
		if len(f.head) > 0 && !f.compressed() && (newest == nil || !newest.live && f.version.Modified > newest.version.Modified) {
			newest = f
		}
	}
	if newest == nil {
		return sample, series.unreadable
	}

	from := max(newest.begin, newest.version.Size-lookBytes)
	data, err := newest.read(from, lookBytes)
	lines := slices.Collect(bytes.Lines(wholeLines(data)))
	if from > newest.begin && len(lines) > 0 {
		lines = lines[1:] // it may be the end of one
	}
	lines = lines[max(0, len(lines)-lookLines):]
	_, t := p.batch(chunk{data: slices.Concat(lines...)})
	sample.Counted, sample.Ignored, sample.Bad, sample.Uncounted = t.counted, t.ignored, t.bad, t.uncounted
	sample.FirstBad, sample.WhyBad = string(t.firstBad[:min(len(t.firstBad), sampleBytes)]), t.whyBad
	for _, line := range slices.Backward(lines) {
		if p.add(client.NewBatch(p.Counters...), bytes.TrimSpace(line)) == nil {
			key, _ := p.key()
			sample.Hostless = p.fields[keyField] == "" && strings.HasPrefix(key, "/")
			break
		}
	}
	return sample, cmp.Or(err, series.unreadable)
}
