package ship

import (
	"slices"
	"time"
)

// Lines whose layout is unclear wait in the log for a flag. Meanwhile the reader takes in the lines
// that follow them, which may show that a visitor has sent an odd header, and so end the wait.

// mostWaitingBytes bounds those lines.
const mostWaitingBytes = 3 * chunkBytes

func (r *reader) waitsForMoreLines() bool {
	return r.waiting != nil && isWait(r.whyWaiting) && r.follower != nil && len(r.waiting.lines) < mostWaitingBytes
}

// after returns a chunk with an earlier one before it, which may be nil.
func (c chunk) after(earlier *chunk) chunk {
	if earlier == nil {
		return c
	}
	lines, cuts := earlier.lines, earlier.cuts
	if n := len(lines); n > 0 && lines[n-1] != '\n' && len(c.lines) > 0 {
		lines = append(slices.Clip(lines), '\n') // it was the last of its file
	}
	for _, at := range c.cuts {
		cuts = append(slices.Clip(cuts), len(lines)+at)
	}
	if len(c.lines) > 0 {
		lines = slices.Concat(lines, c.lines)
	}
	c.lines, c.cuts, c.gaps = lines, cuts, slices.Concat(earlier.gaps, c.gaps)
	return c
}

// A layoutNote is the layout that was last logged.
type layoutNote struct {
	text string
	at   time.Time
}

// settleLayout says whether the lines that were just parsed must wait, and logs a new layout.
func (r *reader) settleLayout() error {
	if r.follower == nil {
		return nil // a spool's lines name their own format
	}
	if err := r.parser.Settle(); err != nil {
		return err
	}
	// Two servers may write to one log in turn.
	if r.layout.text != "" && time.Since(r.layout.at) < warnEvery {
		return nil
	}
	if text := r.parser.Describe(); text != "" && text != r.layout.text {
		r.layout = layoutNote{text, time.Now()}
		r.Logger.Info("reading the log", "layout", text)
	}
	return nil
}
