package ship

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/spool"
)

// A Look reads this much of a file, and parses this many of its lines.
const lookBytes, lookLines = 256 << 10, 100

// A Sample is what a shipper would make of the last lines of a log.
type Sample struct {
	// Files is how many the log has, live and rotated.
	Files int
	LineCounts
	// Unclear, if not nil, says which flag the lines would wait for.
	Unclear error
}

// Look samples a spool, or the newest file of another's log that has lines. It needs no outbox,
// and changes nothing.
func Look(config Config) (Sample, error) {
	parser, err := accesslog.NewParser(config.Rules)
	if err != nil {
		return Sample{}, err
	}
	if config.NginxFormats != nil {
		parser.NginxFormats = config.NginxFormats(config.Log)
	}
	files, lines, err := newestLines(config)
	c := cutter{counters: config.Rules.Counters, newBatch: func() *client.Batch { return client.NewLogBatch(0, config.Rules.Counters...) }}
	for r := range parser.Records(slices.Concat(lines[max(0, len(lines)-lookLines):]...)) {
		c.add(r)
	}
	sample := Sample{Files: files, LineCounts: c.LineCounts}
	if !spool.Is(config.Log) {
		sample.Unclear = parser.Settle()
	}
	return sample, err
}

func newestLines(config Config) (files int, lines [][]byte, _ error) {
	if spool.Is(config.Log) {
		state, err := spool.Look(config.Log)
		return 1, state.Last, err
	}
	all, failures := names{config.Log, config.Rotated}.rotated()
	if _, err := statPath(config.Log); unlessAbsent(err) != nil || err == nil {
		all = append(all, listed{path: config.Log})
	}
	if len(all) == 0 {
		return 0, nil, cmp.Or(failures, fmt.Errorf("there is no file %s", config.Log))
	}
	for _, l := range slices.Backward(all) {
		f, err := openFile(l.path)
		if err == nil {
			if len(lines) == 0 {
				lines, err = someLines(f)
			}
			f.disk.Close()
		}
		failures = errors.Join(failures, err)
	}
	return len(all), lines, failures
}

// someLines returns the last lines of a plain file, or the first of an encoded one.
func someLines(f *file) ([][]byte, error) {
	var from int64
	if !f.encoded {
		from = max(0, f.now.Size-lookBytes)
	}
	text, err := f.text(from, lookBytes)
	if from > 0 {
		_, text, _ = bytes.Cut(text, []byte{'\n'})
	}
	return slices.Collect(bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1])), err
}
