package fleet

import (
	"flag"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/lab/testkit/mutation"
)

var mutateSkip = flag.String("mutate-skip", "", "with -mutate, the tests to leave out, as for -skip")

// A defect replaces text that occurs once in a file under internal.
type defect struct{ name, file, old, new string }

var defects = []defect{
	{"a producer one batch short is covered", "core/branchmark/progress.go", "if p[producer] < batch && !anonymous.Expired(producer, newest) {\n\t\t\treturn", "if p[producer]+1 < batch && !anonymous.Expired(producer, newest) {\n\t\t\treturn"},
	{"an absent producer is covered", "core/branchmark/progress.go", "if p[producer] < batch && !anonymous.Expired(producer, newest) {\n\t\t\treturn", "if has, ok := p[producer]; ok && has < batch && !anonymous.Expired(producer, newest) {\n\t\t\treturn"},
	{"a join takes the second batch", "core/branchmark/progress.go", "max(joined[producer], batch)", "batch"},
	{"a join changes a shared map", "core/branchmark/progress.go", "joined := maps.Clone(p)", "joined, _ := p, maps.Clone(p)"},
	{"a debt names what the branch has", "core/branchmark/progress.go", "lacking[producer] = batch", "lacking[producer] = p[producer]"},
	{"a debt names producers that lack nothing", "core/branchmark/progress.go", "< batch && !anonymous.Expired(producer, newest) {\n\t\t\tlacking", "<= batch && !anonymous.Expired(producer, newest) {\n\t\t\tlacking"},
	{"a debt names anonymous batches that are forgotten", "core/branchmark/progress.go", " && !anonymous.Expired(producer, newest) {\n\t\t\tlacking", " && newest >= 0 {\n\t\t\tlacking"},
	{"a mark keeps every anonymous name", "core/branchmark/progress.go", "\tanonymous.DropExpired(joined)\n", ""},
	{"an equal generation forgives a mark without epochs", "core/branchmark/mark.go", "return m.Generation > other.Generation", "return m.Generation >= other.Generation"},
	{"a higher generation forgives anything", "core/branchmark/mark.go", "!e.Ended && m.Forgiven[e.ID] <= other.Generation", "false"},
	{"an epoch is forgiven in every generation", "core/branchmark/mark.go", "m.Forgiven[e.ID] <= other.Generation", "m.Forgiven[e.ID] == 0"},
	{"an epoch is forgiven in the generation that accepted", "core/branchmark/mark.go", "m.Forgiven[e.ID] <= other.Generation", "m.Forgiven[e.ID] < other.Generation"},
	{"an epoch that has ended still binds", "core/branchmark/mark.go", "!e.Ended && m.Forgiven", "m.Forgiven"},
	{"a snapshot is forgiven nothing", "core/branchmark/mark.go", "if m.Forgives(other) || ", "if "},
	{"a forgiven mark keeps its progress", "core/branchmark/mark.go", "= other.Progress, other.Coverage", "= m.Progress.Join(other.Progress), other.Coverage"},
	{"a forgiven mark is merged", "core/branchmark/mark.go", "case !m.Forgives(other):", "default:"},
	{"an older generation is never merged", "core/branchmark/mark.go", "case !m.Forgives(other):", "case other.Generation >= m.Generation:"},
	{"a newer generation replaces any mark", "core/branchmark/mark.go", "case other.Forgives(m):", "case other.Generation > m.Generation:"},
	{"news of an acceptance leaves the generation as it is", "core/branchmark/mark.go", "return m.Generation + 1, m.Generation + 1", "return m.Generation, m.Generation"},
	{"any acceptance voids the reports", "core/branchmark/mark.go", "other.Forgives(m) || slices.ContainsFunc(m.Epochs, isNews)", "other.Generation > m.Generation || slices.ContainsFunc(m.Epochs, isNews)"},
	{"only a forgiven mark's reports are void", "core/branchmark/mark.go", "forgiven[e.ID] > m.Forgiven[e.ID]", "false"},
	{"another coordinator's void reports hold", "core/branchmark/mark.go", "max(m.sinceAfter(other, forgiven), other.sinceAfter(m, forgiven))", "m.sinceAfter(other, forgiven)"},
	{"an acceptance that is forgotten at once voids the reports", "core/branchmark/mark.go", "return forgiven[e.ID] >", "return other.Forgiven[e.ID] >"},
	{"a mark that a restored branch has raised vouches for it", "core/branchmark/mark.go", "m.Coverage != nil && m.Coverage.Seq > 0", "len(m.Progress) > 0"},
	{"an empty folder's mark vouches for a restore", "core/branchmark/mark.go", " && m.Coverage.Seq > 0", ""},
	{"a forgiven mark vouches for a restore", "core/branchmark/mark.go", " && !other.Forgives(m)", ""},
	{"a restored branch that lacks nothing is not vouched for", "coordinator/fleet/session.go", " || vouches {", " {"},
	{"any debt vouches for a restore", "branch/losses.go", "case debt.GetVouches():", "case debt.GetVouches() || len(progress) > 0:"},
	{"a snapshot is not of its epoch", "core/branchmark/mark.go", "Succeed(m.Epochs, epoch)", "m.Epochs"},
	{"a snapshot is from before what the mark has forgiven", "core/branchmark/mark.go", "= merged.Generation, merged.Forgiven, Succeed", "= min(merged.Generation, snapshot.Generation), snapshot.Forgiven, Succeed"},
	{"no epoch ends", "core/branchmark/mark.go", "Ended: true, Version: version", "Version: version"},
	{"an epoch ends with its old version", "core/branchmark/mark.go", "Ended: true, Version: version", "Ended: true, Version: e.Version"},
	{"twins can end each other", "core/branchmark/mark.go", "cmp.Compare(x.endedBit(), y.endedBit())", "cmp.Compare(y.endedBit(), x.endedBit())"},
	{"an epoch that has not ended can be dropped", "core/branchmark/mark.go", "!e.Ended || ended <= KeptEndedEpochs", "ended <= KeptEndedEpochs"},
	{"every epoch is kept", "core/branchmark/mark.go", "ended <= KeptEndedEpochs", "true"},
	{"an acceptance forgets earlier ones", "core/branchmark/mark.go", "mergeForgiven(m.Forgiven, accepted.Forgiven)", "mergeForgiven(nil, accepted.Forgiven)"},
	{"the newest acceptances are dropped", "core/branchmark/mark.go", "cmp.Compare(merged[y], merged[x])", "cmp.Compare(merged[x], merged[y])"},
	{"every acceptance is kept", "core/branchmark/mark.go", "\t\tdelete(merged, epoch)\n", "\t\t_ = epoch\n"},
	{"the time last seen can fall", "core/branchmark/mark.go", "max(m.Seen, other.Seen)", "other.Seen"},
	{"a mark is replaced, not raised", "coordinator/roster/marks.go", "mark = old.Merge(mark)", "_ = old"},
	{"new progress is not saved", "core/branchmark/mark.go", "!old.Covers(m) || ", ""},
	{"a new generation alone is not saved", "core/branchmark/mark.go", " || old.Generation != m.Generation", ""},
	{"a new epoch alone is not saved", "core/branchmark/mark.go", " || !slices.Equal(old.Epochs, m.Epochs)", ""},
	{"a branch with no batches is not saved", "core/branchmark/mark.go", " || old.Seen == 0 && m.Seen != 0", ""},
	{"a write replaces what others stored", "coordinator/roster/save.go", "txn.If[marksTxnKey], put", "_, put"},
	{"a failed write is not tried again", "coordinator/roster/save.go", "signal(l.saveDue)", "l.saved.Store(changes)"},
	{"a failed write is not reported", "coordinator/roster/save.go", "l.writes.note(err) != nil", "err != nil"},
	{"nothing is saved on stopping", "coordinator/roster/ledger.go", "l.copy == nil || l.Unverified() == nil", "false"},
	{"a store that has lost a mark is not given it again", "coordinator/roster/marks.go", "len(stored) != len(s.sorted)", "false"},
	{"other coordinators are not followed", "coordinator/roster/ledger.go", "await(ctx, l.readDue, readEvery)", "sleep(ctx, time.Hour)"},
	{"a damaged record is taken for empty", "coordinator/roster/marks.go", "err := p.end(); err != nil", "err := p.end(); false"},
	{"a stored mark replaces the one in memory", "coordinator/roster/marks.go", "held.mark.MergeStored(stored.mark)", "stored.mark"},
	{"etcd's writes do not check for conflicts", "coordinator/roster/etcd.go", "txn, size, conditions, writes)", "txn, size, conditions[:0], writes)"},

	{"questions are not held against the mark", "coordinator/fleet/member.go", "v.session.basis(time.Now(), mark)", "v.session.basis(time.Now(), branchmark.Mark{Seen: mark.Seen})"},
	{"the mark is read when the reply arrives", "coordinator/fleet/session.go", "got.Lacks(before.mark)", "got.Lacks(b.fleet.ledger.Mark(b.name))"},
	{"polls are not held against the mark", "coordinator/fleet/session.go", "s.basis(time.Now(), s.branch.account.Mark())", "s.basis(time.Now(), branchmark.Mark{})"},
	{"a branch's own word that it is behind is ignored", "coordinator/fleet/session.go", " || standing.GetBehind()", ""},
	{"only the branch's word makes it behind", "coordinator/fleet/session.go", "len(lacking) > 0 || standing", "standing"},
	{"a reply that is behind is counted", "coordinator/fleet/session.go", "\tif behind {\n\t\treturn", "\tif false {\n\t\treturn"},
	{"producers that have not moved are forgotten", "coordinator/fleet/session.go", "b.progress.Join(standing.GetProgress())", "standing.GetProgress()"},
	{"forgiven epochs that are not repeated are forgotten", "coordinator/fleet/session.go", "\t\tgot.Forgiven = b.accepted.Forgiven\n", ""},
	{"a poll asks for the forgiven epochs again", "coordinator/fleet/session.go", "= before.seq, before.accepted.Generation", "= before.seq, 0"},
	{"a question asks for them again", "coordinator/fleet/member.go", " KnownGeneration: c.before.accepted.Generation,", ""},
	{"an old snapshot gets the newest progress", "coordinator/fleet/session.go", "before.complete(standing)", "s.basis(before.at, before.mark).complete(standing)"},
	{"an overtaken reply sets the progress", "coordinator/fleet/session.go", "if seq > s.seq {", "if true {"},
	{"an overtaken reply sets the state", "coordinator/fleet/session.go", "if newest {", "if true {"},
	{"a later round sets the state", "coordinator/fleet/member.go", "reply.Snapshot != nil && c.reads.Take", "reply.Snapshot != nil"},
	{"batches after a window's end are named as in it", "coordinator/fleet/member.go", "snapshot.Seq - p.Ahead", "snapshot.Seq"},
	{"a first round may name its own snapshot", "coordinator/fleet/border.go", "p.Snapshot != nil && asked.Takes(i)", "false"},
	{"a later round passes for a first", "coordinator/fleet/member.go", "!c.reads.Takes(i)", "false"},
	{"the mark is never raised", "coordinator/fleet/session.go", "\tb.account.RaiseBy(s.serial, mark)\n", ""},
	{"the mark is raised with no epoch", "coordinator/fleet/session.go", "\tb.account.RaiseBy(s.serial, mark)\n", "\tb.account.RaiseBy(s.serial, got)\n"},
	{"a branch that is behind does not raise it", "coordinator/fleet/session.go", "\tb.account.RaiseBy(s.serial, mark)\n", "\tif !behind {\n\tb.account.RaiseBy(s.serial, mark)\n}\n"},
	{"a twin does not raise it", "coordinator/fleet/session.go", "\tb.account.RaiseBy(s.serial, mark)\n", "\tif !v.duplicate {\n\tb.account.RaiseBy(s.serial, mark)\n}\n"},
	{"a second process is counted at once", "coordinator/fleet/branch.go", "awaited = true", "awaited = false"},
	{"numbers alone cover a mark", "coordinator/fleet/session.go", "behind := len(unheld) > 0 || ", "behind := "},
	{"a tip is not told", "coordinator/fleet/session.go", " || len(unheld) > 0 || vouches", " || vouches"},
	{"a tip of the same run is never asked about", "coordinator/fleet/tips.go", "!b.whole || ", ""},
	{"a tip of another stretch is not asked about", "coordinator/fleet/tips.go", " || t.Stretch != b.tip.Stretch", ""},
	{"a tip that was held is not confirmed", "coordinator/fleet/tips.go", ".Following(t)", ""},
	{"the branch's own debts do not raise the mark", "coordinator/fleet/session.go", "mark.Progress.Join(owed.Progress)", "mark.Progress"},
	{"a knock draws no poll", "coordinator/fleet/session.go", "\t\tcase <-s.conn.Knocks():\n", ""},
	{"a standing may have any number of debts", "coordinator/fleet/border.go", "item.ProducersBytes(owed) > wire.MaxOwedBytes", "false"},
	{"a forgiven mark keeps its tips", "core/branchmark/mark.go", "\t\tm.Tips = other.Tips\n", ""},
	{"answers outlive the finding of a loss", "coordinator/fleet/tips.go", "\t\tb.setbacks++\n", ""},
	{"a branch with another secret raises it", "coordinator/fleet/session.go", "\tif s.foreign {", "\tif b.account.RaiseBy(s.serial, got); s.foreign {"},
	{"a branch with other settings does not raise it", "coordinator/fleet/session.go", "\tif s.foreign {", "\tif s.disagreement != nil {"},
	{"a debt is not told", "coordinator/fleet/session.go", "mark.Generation || len(lacking) > 0 ||", "mark.Generation ||"},
	{"a debt leaves out the forgiven epochs", "coordinator/fleet/session.go", "Forgiven: debt.Forgiven, ", ""},
	{"a newer generation is not told", "coordinator/fleet/session.go", "got.Generation < mark.Generation || ", ""},
	{"a debt has the branch's generation", "coordinator/fleet/session.go", "branchmark.Mark{Generation: mark.Generation,", "branchmark.Mark{Generation: got.Generation,"},
	{"a refused debt counts as told", "coordinator/fleet/session.go", "debt != nil && reply.Refusal == nil", "debt != nil"},
	{"a second debt is not told", "coordinator/fleet/session.go", "s.told.Generation < debt.Generation || !s.told.Covers(debt)", "s.told.Generation < debt.Generation || len(s.told.Progress) == 0"},
	{"a debt is told for ever", "coordinator/fleet/session.go", "\ts.debt = nil\n", ""},
	{"the hello is not held against the mark", "coordinator/fleet/session.go", "\tb.add(s)\n\ts.observe(reply, before)", "\tb.add(s)\n\ts.observe(reply, basis{at: before.at})"},
	{"a question claims a newer seq than its basis", "coordinator/fleet/member.go", "KnownSeq: c.before.seq,", "KnownSeq: c.before.seq + 1,"},
	{"a poll claims a newer seq than its basis", "coordinator/fleet/session.go", "request.KnownGeneration = before.seq,", "request.KnownGeneration = before.seq+1,"},
	{"twins are not noticed", "coordinator/fleet/branch.go", "v.duplicate = true", "v.duplicate = false"},
	{"the old process is not probed", "coordinator/fleet/branch.go", "\t\t\tsignal(old.wake)\n", ""},
	{"a loss is accepted where there is none", "coordinator/fleet/loss.go", "!behind && !gapped", "false"},
	{"a loss is accepted without asking the branch", "coordinator/fleet/loss.go", "if _, err := s.poll(ctx, link.Urgent); err != nil {", "if err := ctx.Err(); err != nil {"},
	{"a loss is accepted in generation 0", "coordinator/fleet/loss.go", "Generation: mark.Generation, ", ""},
	{"an acceptance names no epoch", "coordinator/fleet/loss.go", "mark.ToForgive(now)", "mark.ToForgive(now)[:0]"},
	{"a refused acceptance is called a success", "coordinator/fleet/loss.go", "err == nil && reply.Refusal != nil", "false"},
	{"an acceptance is not learned from", "coordinator/fleet/loss.go", "s.observe(reply, before)", "_ = reply"},

	{"a stale debt is believed", "branch/losses.go", "debt.GetGeneration() < l.accepted.Generation", "false"},
	{"a debt of this generation is ignored", "branch/losses.go", "debt.GetGeneration() < l.", "debt.GetGeneration() <= l."},
	{"a debt does not raise the generation", "branch/losses.go", "Generation: debt.GetGeneration(), ", ""},
	{"a debt teaches no forgiven epochs", "branch/losses.go", ", Forgiven: debt.GetForgiven()", ""},
	{"a debt that cannot be saved is confirmed", "branch/losses.go", "err = l.store.Owe(progress, tips...)", "_ = l.store.Owe(progress, tips...)"},
	{"an accepted loss is not owed first", "branch/losses.go", "if err := l.oweLocked(debt); err != nil {", "if err := l.oweLocked(&wire.Debt{Generation: debt.Generation}); err != nil {"},
	{"an accepted loss starts no generation", "branch/losses.go", "l.save(l.accepted.Accept(debt.GetEpochs()))", "l.save(l.accepted)"},
	{"an accepted loss is still owed", "branch/losses.go", "l.store.AcceptLoss(", "(func(...string) error { return nil })("},
	{"debts are cleared before the generation is saved", "branch/losses.go", "l.save(l.accepted.Accept(debt.GetEpochs()))", "errors.Join(l.store.AcceptLoss(), l.save(l.accepted.Accept(debt.GetEpochs())))"},
	{"the generation is not saved", "branch/losses.go", "replaceFile(l.path, formatGeneration(accepted))", "error(nil)"},
	{"the forgiven epochs are not saved", "branch/losses.go", "\t\tline += fmt", "\t\t_ = fmt"},
	{"a generation that was not saved is used", "branch/losses.go", "\tif err := replaceFile(", "\tl.accepted = accepted\n\tif err := replaceFile("},
	{"the generation's checksum is not checked", "branch/losses.go", "string(text) != formatGeneration(l.accepted)", "false"},
	{"a snapshot has no generation", "branch/losses.go", ", accepted: l.accepted}", "}"},
	{"every reply has the forgiven epochs", "branch/session.go", "snap.accepted.Generation != r.request.KnownGeneration", "true"},

	{"a mark may grow without limit", "coordinator/roster/marks.go", "mark.Progress.Bytes() > branchmark.MaxProgressBytes", "false"},
	{"large marks share a record", "coordinator/roster/marks.go", "len(still)+len(moving) > largeMarkBytes", "false"},
	{"a large mark earns no longer rest", "coordinator/roster/save.go", "time.Duration(size)*restPerByte", "0*time.Duration(size)"},
	{"escapes are not counted in a mark's size", "core/item/producers.go", "n += len(`\\u0000`) - 1", "n += 0"},
	{"a seq may fall", "coordinator/fleet/border.go", "s.Seq < knownSeq", "false"},
	{"a seq may wrap around", "coordinator/fleet/border.go", "p.Ahead > snapshot.Seq || ", ""},
	{"a seq may be past the last", "coordinator/fleet/border.go", "s.Seq > math.MaxInt64", "false"},
	{"a reply may have any number of parts", "coordinator/fleet/border.go", "len(parts) != reads", "false"},
	{"a window may end before it starts", "coordinator/fleet/border.go", " || p.SinceSeq > snapshot.Seq-p.Ahead", ""},
	{"a time may be past the year 9999", "coordinator/fleet/border.go", " || s.TakenAtMillis > latestMillis", ""},
	{"a time may be before the year 1", "coordinator/fleet/border.go", "s.TakenAtMillis < earliestMillis || ", ""},
	{"any generation is believed", "coordinator/fleet/border.go", "generation > max(", "false && generation > max("},
	{"any number of epochs may be forgiven", "coordinator/fleet/border.go", "n > branchmark.MaxForgiven", "false"},
	{"a forgiveness may be from a later generation", "coordinator/fleet/border.go", "generation > s.GetGeneration()", "generation < 0"},
	{"a generation is believed only by steps", "coordinator/fleet/border.go", "uint64(max(before.at.UnixMilli(), 0))", "0"},
	{"a producer's name is not checked", "core/branchmark/progress.go", " && item.CheckKey([]byte(producer)) == nil", ""},
	{"producers are limited only in each reply", "coordinator/fleet/border.go", "before.progress.Join(s.GetProgress())", "branchmark.Progress(s.GetProgress())"},
	{"a later page's snapshot is believed", "coordinator/fleet/border.go", "reply.Snapshot, reply.Standing = nil, nil", "_ = reply"},
	{"a hello may lack an epoch", "coordinator/fleet/border.go", " || reply.Snapshot.Epoch == 0", ""},
	{"an unknown stamp is replaced", "coordinator/fleet/witness.go", "if !known {", "if !known && false {"},
	{"a stamp in a dial is not heard", "coordinator/fleet/witness.go", "\tif early {\n\t\treturn", "\tif true {\n\t\treturn"},
	{"any join is admitted", "coordinator/fleet/fleet.go", "case f.joinedAnother(name, cert):", "case false:"},
	{"a revoked sender's reports stand", "coordinator/fleet/member.go", "Listed[0] = true, true", "Listed[0] = false, true"},
	{"polls need no pause", "coordinator/fleet/session.go", "rest := pollPause", "rest := 0 * pollPause"},
}

func TestEachMutationIsCaught(t *testing.T) {
	for _, d := range defects {
		m := mutation.Mutation{Name: d.name, File: filepath.Join("..", "..", d.file), Old: d.old, New: d.new}
		if strings.Contains(d.new, "branchmark.") {
			m.Import = "github.com/fernway/treetop/internal/core/branchmark"
		}
		// Its own package's tests are the quickest, and those of the nodes together the slowest.
		own := filepath.Dir(m.File)
		others := slices.DeleteFunc([]string{"../../coordinator/roster", "../../coordinator/fleet", "../../../test/e2e"}, func(pkg string) bool { return pkg == own })
		m.Check(t, *mutateSkip, append([]string{own}, others...)...)
	}
}
