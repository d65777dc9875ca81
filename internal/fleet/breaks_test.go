package fleet

import (
	"flag"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/mutation"
)

var mutateSkip = flag.String("mutate-skip", "", "with -mutate, the tests to leave out, as for -skip")

// A defect replaces text that occurs once in a file under internal.
type defect struct{ name, file, old, new string }

var defects = []defect{
	{"a producer one batch short is covered", "roster/mark.go", "if p[producer] < batch && !anonymous.Expired(producer, newest) {\n\t\t\treturn", "if p[producer]+1 < batch && !anonymous.Expired(producer, newest) {\n\t\t\treturn"},
	{"an absent producer is covered", "roster/mark.go", "if p[producer] < batch && !anonymous.Expired(producer, newest) {\n\t\t\treturn", "if has, ok := p[producer]; ok && has < batch && !anonymous.Expired(producer, newest) {\n\t\t\treturn"},
	{"a join takes the second batch", "roster/mark.go", "max(joined[producer], batch)", "batch"},
	{"a join changes a shared map", "roster/mark.go", "joined := maps.Clone(p)", "joined, _ := p, maps.Clone(p)"},
	{"a debt names what the branch has", "roster/mark.go", "lacking[producer] = batch", "lacking[producer] = p[producer]"},
	{"a debt names producers that lack nothing", "roster/mark.go", "< batch && !anonymous.Expired(producer, newest) {\n\t\t\tlacking", "<= batch && !anonymous.Expired(producer, newest) {\n\t\t\tlacking"},
	{"a debt names anonymous batches that are forgotten", "roster/mark.go", " && !anonymous.Expired(producer, newest) {\n\t\t\tlacking", " && newest >= 0 {\n\t\t\tlacking"},
	{"a mark keeps every anonymous name", "roster/mark.go", "\tanonymous.DropExpired(joined)\n", ""},
	{"an equal generation covers anything", "roster/mark.go", "return m.Generation > other.Generation", "return m.Generation >= other.Generation"},
	{"a newer generation forgives nothing", "roster/mark.go", "return m.Generation > other.Generation ||", "return"},
	{"a newer generation keeps the old progress", "roster/mark.go", "other.Generation, other.Progress", "other.Generation, m.Progress.Join(other.Progress)"},
	{"an older generation is merged", "roster/mark.go", "case other.Generation == m.Generation:", "default:"},
	{"the time last seen can fall", "roster/mark.go", "max(m.Seen, other.Seen)", "other.Seen"},
	{"a mark is replaced, not raised", "roster/ledger.go", "mark = old.Merge(mark)", "_ = old"},
	{"new progress is not saved", "roster/ledger.go", "if !old.Covers(mark) || ", "if "},
	{"a new generation alone is not saved", "roster/ledger.go", " || old.Generation != mark.Generation", ""},
	{"a branch with no batches is not saved", "roster/ledger.go", " || old.Seen == 0", ""},
	{"a write replaces what others stored", "roster/ledger.go", "stored.merge(*records[key])", "*stored = *records[key]"},
	{"a failed write is not tried again", "roster/ledger.go", "\t\tl.touch(keys...)\n", ""},
	{"a failed write is not reported", "roster/ledger.go", "if l.trouble = err; err != nil", "if err != nil"},
	{"nothing is saved on stopping", "roster/ledger.go", "if l.Trouble() == nil {", "if false {"},
	{"mending leaves out the marks", "roster/ledger.go", "\t\tl.touch(markKey(branch, mark))\n\t}\n}\n\nfunc (l *Ledger) follow", "\t\t_, _ = branch, mark\n\t}\n}\n\nfunc (l *Ledger) follow"},
	{"imported marks are not saved", "roster/ledger.go", "\tdefer l.mend()\n", ""},
	{"other coordinators are not followed", "roster/ledger.go", "following.Go(func() { l.follow(ctx) })", "_ = l.follow"},
	{"a damaged record is taken for empty", "roster/record.go", "err = fmt.Errorf(\"the stored record %q is damaged: %w\", key, err)", "err = nil"},
	{"a stored mark replaces the one in memory", "roster/record.go", "other.Marks, Mark.Merge)", "other.Marks, func(_, b Mark) Mark { return b })"},
	{"etcd's writes do not check for conflicts", "roster/etcd.go", `.If(etcd.Compare(etcd.ModRevision(path), "=", revision))`, `.If(etcd.Compare(etcd.ModRevision(path), ">", revision-1))`},
	{"a watch skips a revision", "roster/etcd.go", "WithRev(revision+1)", "WithRev(revision+2)"},

	{"questions are not held against the mark", "fleet/member.go", "v.session.basis(time.Now(), mark)", "v.session.basis(time.Now(), roster.Mark{Seen: mark.Seen})"},
	{"the mark is read when the reply arrives", "fleet/session.go", "got.Covers(before.mark)", "got.Covers(b.fleet.ledger.Mark(b.name))"},
	{"polls are not held against the mark", "fleet/session.go", "s.basis(time.Now(), s.branch.fleet.ledger.Mark(s.branch.name))", "s.basis(time.Now(), roster.Mark{})"},
	{"a branch's own word that it is behind is ignored", "fleet/session.go", "!covered || standing.GetBehind()", "!covered"},
	{"only the branch's word makes it behind", "fleet/session.go", "!covered || standing.GetBehind()", "standing.GetBehind()"},
	{"a reply that is behind is counted", "fleet/session.go", "\tif behind {\n\t\treturn", "\tif false {\n\t\treturn"},
	{"producers that have not moved are forgotten", "fleet/session.go", "before.progress.Join(standing.GetProgress())", "standing.GetProgress()"},
	{"an old snapshot gets the newest progress", "fleet/session.go", "before.progress.Join(standing.GetProgress())", "s.progress.Join(standing.GetProgress())"},
	{"an overtaken reply sets the progress", "fleet/session.go", "if seq > s.seq {", "if true {"},
	{"an overtaken reply sets the state", "fleet/session.go", "if !before.at.Before(s.answered)", "if true"},
	{"a later round sets the state", "fleet/member.go", "reply.Snapshot != nil && c.reads.Take", "reply.Snapshot != nil"},
	{"batches after a window's end are named as in it", "fleet/member.go", "c.snapshot.Seq - p.Ahead", "c.snapshot.Seq"},
	{"the mark is never raised", "fleet/session.go", "\tb.fleet.ledger.Raise(b.name, got)\n", ""},
	{"a branch that is behind does not raise it", "fleet/session.go", "\tb.fleet.ledger.Raise(b.name, got)\n", "\tif !behind {\nb.fleet.ledger.Raise(b.name, got)\n}\n"},
	{"a twin raises it", "fleet/session.go", "\tif v.duplicate {", "\tif b.fleet.ledger.Raise(b.name, got); v.duplicate {"},
	{"a branch with other settings raises it", "fleet/session.go", "\tif s.disagreement != nil {", "\tif b.fleet.ledger.Raise(b.name, got); s.disagreement != nil {"},
	{"a debt is not told", "fleet/session.go", " || !covered {", " {"},
	{"a newer generation is not told", "fleet/session.go", "got.Generation < before.mark.Generation || ", ""},
	{"a debt has the branch's generation", "fleet/session.go", "roster.Mark{Generation: before.mark.Generation, Progress", "roster.Mark{Generation: got.Generation, Progress"},
	{"a refused debt counts as told", "fleet/session.go", "debt != nil && reply.Refusal == nil", "debt != nil"},
	{"a second debt is not told", "fleet/session.go", "s.told.Generation < debt.Generation || !s.told.Covers(debt)", "s.told.Generation < debt.Generation || len(s.told.Progress) == 0"},
	{"a debt is told for ever", "fleet/session.go", "\t\ts.debt = nil\n", ""},
	{"the hello is not held against the mark", "fleet/session.go", "\tb.add(s)\n\ts.observe(reply, before)", "\tb.add(s)\n\ts.observe(reply, basis{at: before.at})"},
	{"a question claims a newer seq than its basis", "fleet/member.go", "KnownSeq: c.before.seq,", "KnownSeq: c.before.seq + 1,"},
	{"a poll claims a newer seq than its basis", "fleet/session.go", "request.KnownSeq = before.seq", "request.KnownSeq = before.seq + 1"},
	{"twins are not noticed", "fleet/branch.go", "v.duplicate = true", "v.duplicate = false"},
	{"the old process is not probed", "fleet/branch.go", "\t\t\tsignal(old.wake)\n", ""},
	{"a loss is accepted where there is none", "fleet/loss.go", "if !behind {", "if _ = behind; false {"},
	{"a loss is accepted without asking the branch", "fleet/loss.go", "if _, err := s.poll(ctx); err != nil {", "if err := ctx.Err(); err != nil {"},
	{"a loss is accepted in generation 0", "fleet/loss.go", "Generation: before.mark.Generation, ", ""},
	{"a refused acceptance is called a success", "fleet/loss.go", "err == nil && reply.Refusal != nil", "false"},
	{"an acceptance is not learned from", "fleet/loss.go", "s.observe(reply, before)", "_ = reply"},

	{"a stale debt is believed", "branch/standing.go", "debt.GetGeneration() < s.generation", "false"},
	{"a debt of this generation is ignored", "branch/standing.go", "debt.GetGeneration() < s.generation", "debt.GetGeneration() <= s.generation"},
	{"a debt does not raise the generation", "branch/standing.go", "return s.raise(debt.GetGeneration())", "return nil"},
	{"a debt that cannot be saved is confirmed", "branch/standing.go", "if err := s.store.Owe(progress); err != nil {", "if err := s.store.Owe(progress); false {"},
	{"an accepted loss is not owed first", "branch/standing.go", "if err := s.oweLocked(debt); err != nil {", "if err := s.raise(debt.GetGeneration()); err != nil {"},
	{"an accepted loss starts no generation", "branch/standing.go", "s.raise(s.generation + 1)", "s.raise(s.generation)"},
	{"an accepted loss is still owed", "branch/standing.go", "if err := s.store.AcceptLoss(); err != nil {", "if err := error(nil); err != nil {"},
	{"debts are cleared before the generation is saved", "branch/standing.go", "if err := s.raise(s.generation + 1); err != nil {", "if err := errors.Join(s.store.AcceptLoss(), s.raise(s.generation+1)); err != nil {"},
	{"the generation is not saved", "branch/standing.go", "replaceFile(s.path, formatGeneration(generation))", "error(nil)"},
	{"a generation that was not saved is used", "branch/standing.go", "\tif err := replaceFile(", "\ts.generation = generation\n\tif err := replaceFile("},
	{"the generation's checksum is not checked", "branch/standing.go", " || string(text) != formatGeneration(s.generation)", ""},
	{"a snapshot has no generation", "branch/standing.go", "snapshot{s.store.PinFor(heard), s.generation}", "snapshot{s.store.PinFor(heard), 0}"},

	{"a mark may grow without limit", "roster/ledger.go", "mark.Progress.Bytes() > MaxProgressBytes", "false"},
	{"large marks share a record", "roster/record.go", "mark.Progress.Bytes() > largeMarkBytes", "false"},
	{"a large mark earns no longer rest", "roster/ledger.go", "time.Duration(size)*restPerByte", "0*time.Duration(size)"},
	{"escapes are not counted in a mark's size", "roster/mark.go", "n += len(`\\u0000`) - 1", "n += 0"},
	{"a seq may fall", "fleet/border.go", "s.Seq < knownSeq", "false"},
	{"a seq may wrap around", "fleet/border.go", "p.Ahead > snapshot.Seq || ", ""},
	{"a seq may be past the last", "fleet/border.go", "s.Seq > math.MaxInt64", "false"},
	{"a reply may have any number of parts", "fleet/border.go", "len(parts) != reads", "false"},
	{"a window may end before it starts", "fleet/border.go", " || p.SinceSeq > snapshot.Seq-p.Ahead", ""},
	{"a time may be past the year 9999", "fleet/border.go", " || s.TakenAtMillis > latestMillis", ""},
	{"a time may be before the year 1", "fleet/border.go", "s.TakenAtMillis < earliestMillis || ", ""},
	{"any generation is believed", "fleet/border.go", "generation > max(", "false && generation > max("},
	{"a generation is believed only by steps", "fleet/border.go", "uint64(max(before.at.UnixMilli(), 0))", "0"},
	{"a producer's name is not checked", "fleet/border.go", " || item.CheckKey([]byte(producer)) != nil", ""},
	{"producers are limited only in each reply", "fleet/border.go", "before.progress.Join(s.GetProgress())", "roster.Progress(s.GetProgress())"},
	{"a later page's snapshot is believed", "fleet/border.go", "reply.Snapshot, reply.Standing = nil, nil", "_ = reply"},
	{"a hello may lack an epoch", "fleet/border.go", " || reply.Snapshot.Epoch == 0", ""},
	{"polls need no gap", "fleet/session.go", "gap := pollGap", "gap := 0 * pollGap"},
}

func TestEachMutationIsCaught(t *testing.T) {
	for _, d := range defects {
		m := mutation.Mutation{Name: d.name, File: filepath.Join("..", d.file), Old: d.old, New: d.new}
		if strings.Contains(d.new, "roster.") {
			m.Import = "github.com/fernway/treetop/internal/roster"
		}
		// Its own package's tests are the quickest, and those of the nodes together the slowest.
		m.Check(t, *mutateSkip, filepath.Dir(m.File), "../coordinator")
	}
}
