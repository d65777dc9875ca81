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
	config.Rules = config.Rules.current()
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

// sampledBytes bounds the search for a log's first cache status.
const sampledBytes = 64 << 20

// firstStatus says where a log has its cache status, going by the first line that does not end in a dash: of some texts,
// or else of its newest files. Without that, a health check that the cache answers itself would leave the misses partly counted for good.
func (s *inventory) firstStatus(texts ...[]byte) (at places) {
	tells := func(text []byte) bool {
		for line := range bytes.Lines(text) {
			if !bytes.HasSuffix(bytes.TrimRight(line, "\"\r\n"), []byte("-")) {
				if _, t := s.parser.batch(chunk{data: line}); t.counted > 0 {
					at = t.statusAt
					return true
				}
			}
		}
		return false
	}
	if !s.parser.isNCSA || slices.ContainsFunc(texts, tells) {
		return at
	}
	left := sampledBytes
	for _, f := range slices.SortedStableFunc(slices.Values(s.files), func(a, b *file) int { return cmp.Compare(b.version.Modified, a.version.Modified) }) {
		for offset := f.begin; left > 0; offset += chunkBytes {
			data, _ := f.read(offset, chunkBytes) // a file that cannot be read tells nothing
			if tells(data) {
				return at
			}
			left -= len(data)
			if len(data) < chunkBytes {
				break
			}
		}
	}
	return 0
}
