package ship

import (
	"errors"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/window"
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
func (f *follower) skipImported(p *part) (bool, error) {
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
	for _, imported := range branch.Imported {
		if imported.Head != p.Head {
			continue
		}
		m := mark{Offset: imported.Offset, Tail: imported.Tail, TailBytes: imported.TailBytes}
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
		if slices.ContainsFunc(f.parts, func(own *part) bool { return own.Import == imported.ID }) {
			end = imported.Ended[1] - disorder
		}
		f.MayRepeatImport = f.MayRepeatImport || p.First <= end
	}
	return false, nil
}

// leaveOutImported puts a gap in place of the batch after Offered, if an import may have counted some of its lines.
func (s *sender) leaveOutImported(st state) error {
	followed := st.Position.Followed
	if len(s.branch.Imported) == 0 || followed != nil && followed.AfterImport && !followed.MayRepeatImport {
		return nil
	}
	b, err := s.outbox.get(st.Offered + 1)
	if errors.Is(err, client.ErrGone) {
		return nil
	} else if err != nil {
		return err
	}
	imported := s.importedSpan()
	if b.Earliest > imported[1] || b.Latest < imported[0] {
		return nil
	}
	const reason = "the log has lines from the time of an import, which may have counted them"
	return s.outbox.replace(st.Offered+1, s.gapBatch(b.Earliest, b.Latest, reason))
}

// bridgeImport reports, once, the time between the last imported line and the start of a log that does not go on from it.
// The gap of a takeover covers that time already.
func (s *sender) bridgeImport() error {
	st := s.outbox.current()
	at, end := st.Position, s.importedSpan()[1]
	hasRead := at.Followed != nil || at.Spool.CaughtUp != 0 || at.LastLine != 0
	if st.Bridged || st.TookOver != 0 || !hasRead || end == 0 || at.Began <= end {
		return nil
	}
	gap := s.gapBatch(end, at.Began, "no log was read from the end of the import to the shipper's start")
	if err := s.outbox.commit(nil, storedBatch{gap, label{Earliest: noLines}}); err != nil {
		return err
	}
	return s.outbox.update(func(next *sending) { next.Bridged = true })
}

func (s *sender) importedSpan() (span window.Period) {
	for _, f := range s.branch.Imported {
		span = span.Join(f.Ended)
	}
	return span
}

// gapBatch warns of a gap between two Unix times, and returns a batch that has only that.
func (s *sender) gapBatch(since, until int64, reason string) *client.Batch {
	gap := client.NewLogBatch(0, s.Rules.Counters...)
	gap.AddGap(timeOf(since), time.Unix(until, 0), reason)
	s.gapsFound.Inc()
	s.warn("lines may be missing, so the answers that they could change are incomplete", "why", reason)
	return gap
}
