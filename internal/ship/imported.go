package ship

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/window"
)

// 'treetop import' may have counted some of the shipper's lines already. The branch says how far it
// got in each file, and the follower goes on from there in any of those that it finds.
//
// Any other file may still have the same requests: it is a spool, or a changed copy of it was
// imported, or it was read while the branch was down. A gap takes the place of its batches from the
// time of the import. Only the log's own files are known not to be copies of one another, so only
// those may overlap, as they do around a rotation.

var errImporting = errors.New("an import is unfinished: let it end, run it again, or use 'treetop retire-feed'")

// skipImported moves a file, whose first request is known, past its imported lines. It reports whether it had any.
func (f *follower) skipImported(p *logPart, lines []byte) (bool, error) {
	var branch *client.Namesakes
	if f.told != nil {
		branch = f.told.Load()
	}
	switch first := p.Origin == atFirstRun; {
	case first && branch == nil && f.AfterImport:
		return false, errors.New("the branch has yet to say which files were imported")
	case first && branch != nil && branch.Importing:
		return false, errImporting
	case branch == nil:
		f.MayRepeatImport = f.MayRepeatImport || first
		return false, nil
	}
	importBytes := window.ImportedBytes(branch.Imported)
	if p.Origin == atFirstRun && f.ImportEnd == nil {
		f.ImportEnd, f.ImportBytes = new(window.ImportedSpan(branch.Imported)[1]), importBytes
	}
	// A branch that has lost an import no longer names its files, and will take it again.
	if importBytes < f.ImportBytes && p.First <= *f.ImportEnd+disorder {
		f.MayRepeatImport = true
	}
	// Which line is the first request depends on the counters, and the import may have had others.
	opening := map[uint64]bool{p.Head: true}
	if len(branch.Imported) > 0 && p.First <= window.ImportedSpan(branch.Imported)[1] {
		for r := range f.scout.Records(lines) {
			opening[xxh3.Hash(r.Line)] = true
		}
	}
	for _, imported := range branch.Imported {
		if !opening[imported.Head] {
			continue
		}
		m := fileMark{Offset: imported.Offset, Tail: imported.Tail, TailBytes: imported.TailBytes}
		if fits, err := m.fits(p.file); err != nil {
			return false, err
		} else if fits {
			p.Offset, p.Tail, p.TailBytes, p.Last, p.Origin = m.Offset, m.Tail, m.TailBytes, imported.Ended[1], ""
			p.Import, f.AfterImport = imported.ID, true
			return true, nil
		}
	}
	for _, imported := range branch.Imported {
		end := imported.Ended[1] + disorder // the first line need not be the earliest
		if slices.ContainsFunc(f.parts, func(own *logPart) bool { return own.Import == imported.ID }) {
			end = imported.Ended[1] - disorder
		}
		f.MayRepeatImport = f.MayRepeatImport || p.First <= end
	}
	return false, nil
}

// skipsImport returns the Unix time up to which imported lines have been left out, or 0.
func (f followed) skipsImport() int64 {
	if !f.AfterImport || f.MayRepeatImport {
		return 0
	} else if f.ImportEnd == nil {
		return math.MaxInt64 // an earlier release did not note which imports it knew
	}
	return *f.ImportEnd
}

const repeatsImport = "the log has lines from the time of an import, which may have counted them"

// leaveOutImported puts a gap in place of the batch after Offered, if an import may have counted some of its lines.
func (s *sender) leaveOutImported(st state) error {
	imported := window.ImportedSpan(s.branch.Imported)
	if imported[1] <= st.Position.SkipsImport {
		return nil
	}
	b, err := s.outbox.get(st.Offered + 1)
	if errors.Is(err, client.ErrGone) {
		return nil
	} else if err != nil {
		return err
	}
	if b.Earliest > imported[1] || b.Latest < imported[0] {
		return nil
	}
	return s.outbox.replace(st.Offered+1, s.gapBatch(b.Earliest, b.Latest, repeatsImport))
}

// countsLag is the seconds by which the counts of a busy log that is being shipped may be behind the clock.
const countsLag = 10

// bridgeImport reports, once, the time between the last imported line and the start of a log that does not go on from it.
// It does the same after any other log's last counts, if --from-end has passed over later lines.
// The gap of a takeover covers that time already.
func (s *sender) bridgeImport() error {
	st := s.outbox.current()
	imported := window.ImportedSpan(s.branch.Imported)
	at, end, reason := st.Position, imported[1], "no log was read from the end of the import to the shipper's start"
	if at.FirstLine > end+disorder { // a first line that is closer is what a rotation leaves
		at.Began = at.FirstLine
	}
	if end == 0 && at.PassedOver > st.CountedBefore && at.Began > st.CountedBefore+countsLag {
		end, reason = st.CountedBefore, "--from-end has passed over lines that are newer than the branch's counts"
	}
	hasRead := at.Followed != nil || at.Spool.CaughtUp != 0 || at.LastLine != 0
	bridged := st.Bridged && (st.BridgedTo == 0 || at.Began <= st.BridgedTo)
	if bridged || st.TookOver != 0 || !hasRead || end == 0 || at.Began < end {
		return nil
	}
	if s.LongestDelay != nil { // the import could not read what was still in a buffer
		end = max(end-int64(math.Ceil(s.LongestDelay(s.Log).Seconds())), imported[0])
	}
	gap := s.gapBatch(max(end, st.BridgedTo), at.Began, reason)
	if err := s.outbox.commit(nil, storedBatch{gap, label{Earliest: noLines}}); err != nil {
		return err
	}
	return s.outbox.update(func(next *sending) { next.Bridged, next.BridgedTo = true, at.Began })
}

// gapBatch warns of a gap between two Unix times, and returns a batch that has only that.
func (s *sender) gapBatch(since, until int64, reason string) *client.Batch {
	gap := client.NewLogBatch(0, s.Rules.Counters...)
	gap.AddGap(timeOf(since), time.Unix(until, 0), reason)
	s.gapsFound.Inc()
	s.warn("lines may be missing, so the answers that they could change are incomplete", "why", reason)
	return gap
}
