package spool

import (
	"bytes"
	"iter"

	"github.com/fernway/treetop/internal/sys/uptime"
)

// A reader skips zeros and pieces of lines, since a power cut leaves those of lines that were never
// synced. A failing disk can leave the same bytes of lines that were. To tell the two apart, the
// Keeper reads what is new, syncs it, and notes in the header how far it came and where it found
// torn lines. Any other line up to there was whole on the disk, so to skip it is a Break.
// So are zeros in lines that were written since the machine last started.

// longestScan bounds how long one look holds the lock. It is a minute at 3,000 requests a second.
// A longer run of zeros holds up the notes until the reader has freed it.
const longestScan = 32 << 20

// noteSynced moves the header's Synced over the lines that have arrived.
func (f *file) noteSynced() error {
	h := &f.header
	from := max(h.Synced, f.firstOffset())
	if from >= f.end {
		return nil
	}
	text, err := f.bytesAt(from, min(f.end, from+longestScan))
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	if err != nil || len(text) == 0 {
		return err
	}
	// The header must not claim lines that a power cut could take back.
	if err := f.fd.Sync(); err != nil {
		return err
	}
	noted, damaged := from, false
	h.Synced = from + int64(len(text))
	for start, line := range linesFrom(from, text) {
		next := start + int64(len(line))
		if isTorn(line) {
			if h.Torn[1] <= h.Freed {
				h.Torn[0] = start
			}
			h.Torn[1], damaged = next, damaged || h.hasNewZeros(start, line)
		}
		if next-noted >= stretchBytes || next == h.Synced {
			h.addStretch(noted, text[noted-from:next-from])
			noted = next
		}
	}
	if damaged { // the next boot would excuse them
		h.Checks.Excused = h.Synced
		return f.recordLoss(Damaged)
	}
	return f.save()
}

// linesFrom yields the lines of a text that starts at an offset, each with its own.
func linesFrom(offset int64, text []byte) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for line := range bytes.Lines(text) {
			if !yield(offset, line) {
				return
			}
			offset += int64(len(line))
		}
	}
}

// noteBoot excuses the zeros that the spool has at its first use after a start of the machine.
func (f *file) noteBoot() error {
	c, boot := &f.header.Checks, uptime.Now().Boot
	if c.Boot == boot {
		return nil
	}
	c.Boot, c.Excused = boot, f.end
	if f.endRunAtBoot() {
		return f.recordLoss(EndedUnseen)
	}
	return f.save()
}

// hasNewZeros reports whether the text at an offset has zeros that no power cut can have left.
func (h header) hasNewZeros(offset int64, text []byte) bool {
	last := bytes.LastIndexByte(text, 0)
	return last >= 0 && offset+int64(last) >= h.Checks.Excused
}

// wasWhole reports whether some of the bytes between two offsets were in a whole, synced line.
func (h header) wasWhole(from, to int64) bool {
	return from < min(to, h.Synced) && (from < h.Torn[0] || min(to, h.Synced) > h.Torn[1])
}

// checkLength records a loss if the spool ends before lines that were synced.
func (f *file) checkLength() error {
	if f.end >= f.header.Synced {
		return nil
	}
	h := &f.header
	h.Synced, h.Torn, h.Checks.Sums, h.Checks.Excused = 0, [2]int64{}, nil, min(h.Checks.Excused, f.end)
	h.Checks.Squid = squidCounter{Expected: h.Checks.Squid.Expected}
	return f.recordLoss(Shortened)
}
