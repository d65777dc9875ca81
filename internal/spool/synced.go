package spool

import "bytes"

// A reader skips zeros and pieces of lines, since a power cut leaves those of lines that were never
// synced. A failing disk can leave the same bytes of lines that were. To tell the two apart, the
// Keeper reads what is new, syncs it, and notes in the header how far it came and where it found
// torn lines. Any other line up to there was whole on the disk, so to skip it is a Break.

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
	h.Synced = from
	for line := range bytes.Lines(text) {
		next := h.Synced + int64(len(line))
		if isTorn(line) {
			if h.Torn[1] <= h.Freed {
				h.Torn[0] = h.Synced
			}
			h.Torn[1] = next
		}
		h.Synced = next
	}
	return f.save()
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
	f.header.Synced, f.header.Torn = 0, [2]int64{}
	return f.recordLoss(Shortened)
}
