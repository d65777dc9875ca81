// Package oldlogs loads finished access logs into a branch, each line at its own time.
//
// A branch can place lines only in the order of their times. So the files are merged by time,
// and the branch must have counted nothing newer than their first line. The same bytes always give
// the same numbered batches, and the branch remembers which bytes those were (plan.go). So an import
// that was cut short, or that the branch has lost, goes on when it is run again.
package oldlogs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/ship/accesslog"
)

const (
	// batchKeys bounds the memory of a batch at both ends.
	batchKeys = 100_000
	// tellEvery is how often Config.Progress is called.
	tellEvery = time.Second
)

// A Config says what to import, and where.
type Config struct {
	Client *client.Client
	// Paths name the logs, in any order.
	Paths []string
	// Rules say how to read them. With no counters, they have those of the branch's that a log can give.
	Rules accesslog.Rules
	// Progress is called about every second, and Retrying after each failure that will be tried again. Either may be nil, and both may run at once.
	Progress func(Progress)
	Retrying func(error)
}

// Progress says how far an import has got.
type Progress struct {
	// Read is how many of the files' Bytes have been read. Both are as stored.
	Read, Bytes int64
	// Lines have been counted, whose requests ended from First to Last.
	Lines       int64
	First, Last time.Time
	// Sent is how many batches the branch did not have yet.
	Sent int
	// Left names the files that have lines which are left to a shipper.
	Left []string
	// Misplaced lines have counted after newer ones of an earlier run, and so in another window than their own.
	Misplaced int64
	// Unreadable lines have become gaps. Cause says where the first was, and what was wrong with it.
	Unreadable int64
	Cause      error
}

// ErrNotNew is wrapped by the error of an import into a branch that has newer counts.
var ErrNotNew = errors.New("old lines can be placed only before any newer ones: import before the branch's shipper first runs")

var errGoneBack = errors.New("the branch has lost batches of this import: run it again")

// Import returns once the branch has saved every line of the logs.
func Import(ctx context.Context, config Config) (Progress, error) {
	branch, err := config.Client.Namesakes(ctx, "import")
	if err != nil {
		return Progress{}, err
	}
	if config.Rules.Counters == nil {
		config.Rules.Counters = slices.DeleteFunc(branch.Counters, func(name string) bool { return !accesslog.IsMeasure(name) })
	}
	config.Rules = config.Rules.OrParams(branch.Params.DropParams, branch.Params.KeepParams)
	spill := newSpill(os.TempDir())
	defer spill.close()
	files, err := survey(ctx, config.Paths, config.Rules, spill)
	if err != nil {
		return Progress{}, err
	}
	remembered := len(branch.Imported)
	for _, f := range files {
		if !slices.ContainsFunc(branch.Imported, func(i client.ImportedFile) bool { return i.Head == f.firstSum }) {
			remembered++
		}
	}
	if remembered > window.MaxImported {
		return Progress{}, tooManyFiles(remembered)
	}
	known, err := config.Client.Imports(ctx)
	if err != nil {
		return Progress{}, fmt.Errorf("ask the branch, which must be of this release, for its imports: %w", err)
	}
	plans, err := plansOf(ctx, files, known.Plans)
	if err != nil {
		return Progress{}, err
	}
	var progress Progress
	for _, f := range files {
		if f.endsInPiece {
			progress.Left = append(progress.Left, f.path)
		}
	}
	for _, p := range plans {
		im := &importer{Config: config, plan: p, progress: &progress, known: known}
		failure := im.load(ctx)
		err = errors.Join(err, failure)
		if failure != nil && !errors.Is(failure, ErrNotNew) { // the branch may still lack a later import
			break
		}
	}
	return progress, err
}

// load carries out one plan.
func (im *importer) load(ctx context.Context) error {
	branch, err := im.Client.Namesakes(ctx, "import")
	if err != nil {
		return err
	}
	im.rulesUnknown = branch.SettingsUnheard && !im.Rules.SettlesQueries()
	if len(im.runs) == 0 {
		if err := im.chooseNames(ctx, im.added, branch.Imported); err != nil {
			return err
		}
	}
	im.noteImported(branch.Imported)
	rest, err := im.rest()
	for _, f := range rest.files {
		if !im.ofEarlierRelease {
			rest.Newest, rest.Zones, rest.CountedUntil = max(rest.Newest, f.last), branch.Zones, max(branch.CountedUntil, 1)
		}
	}
	if err == nil && len(im.runs) == 0 {
		err = im.planAnew(ctx, rest)
		rest = importRun{}
	}
	if err == nil {
		err = im.begin(ctx)
	}
	if err != nil {
		return err
	}
	wasFinished, sent := !branch.Importing && len(branch.Producers) == 0, im.progress.Sent
	im.handedOver = wasFinished && branch.Shipping && im.countedUntil != 0 // that is 0 if the branch wants lost batches again
	switch err := im.sendAll(ctx, rest); {
	case err == nil:
		return im.Client.RetireFeed(ctx, im.name)
	case im.isWhole && errors.Is(err, ErrNotNew), im.progress.Sent == sent && wasFinished && (errors.Is(err, ErrNotNew) || errors.Is(err, errChanged)):
		return errors.Join(fmt.Errorf("nothing more was imported: %w", err), im.Client.RetireFeed(ctx, im.name))
	default:
		return fmt.Errorf("%w; the import is unfinished, so windows list the branch until it is run again, or 'treetop retire-feed %s' is", err, im.name)
	}
}

// noteImported notes how much the branch has of the plan's files, and the time that it has from others.
func (im *importer) noteImported(imported []client.ImportedFile) {
	for f := range im.files() {
		if i := slices.IndexFunc(imported, f.is); i >= 0 {
			f.counted = imported[i].Offset
			imported = slices.Delete(imported, i, i+1)
		}
	}
	im.others = window.ImportedSpan(imported)
}

// planAnew gives an import its first run. If an earlier release has sent batches of it, the files
// may have grown since, so that run is saved only once it has been found to give the same ones.
func (im *importer) planAnew(ctx context.Context, first importRun) error {
	first.FirstBatch = 1
	i := slices.IndexFunc(im.known.Plans, func(p client.ImportPlan) bool { return p.Name == im.name })
	if i >= 0 { // the branch's newest counts may be this import's own
		first.CountedUntil = min(first.CountedUntil, 1)
	}
	im.runs = []importRun{first}
	if i < 0 {
		return im.Client.SaveImportPlan(ctx, im.saved())
	} else if len(im.known.Plans[i].Runs) > 0 {
		return errChanged
	}
	im.unsaved = true
	return nil
}

type importer struct {
	Config
	*plan
	progress *Progress
	known    client.Imports
	// unsaved means that the branch lacks the plan. isWhole means that it is to get no more of its batches.
	unsaved, isWhole bool
	// ofEarlierRelease means that the branch has had batches of it that were cut at every step, and had only objects.
	ofEarlierRelease bool
	// rulesUnknown means that a query may have a token which the fleet drops.
	rulesUnknown bool
	hour         time.Duration
	// grid has every edge that a window of these lines can have. It does not depend on when the import runs.
	grid  window.Grid
	zones client.Zones
	// The branch had so many of the batches at the start, and so many have been made since.
	had, made uint64
	// countedUntil is the time of the branch's newest counts at the start.
	countedUntil int64
	// handedOver means that the import had ended and a shipper has begun, which will count the rest of the files.
	handedOver bool
	// others spans the lines that it has from other imports. A restored branch takes old lines, so only this keeps those apart.
	others window.Period

	// sending delivers the last batch, and sets receipt. It is nil once that has been awaited.
	sending *errgroup.Group
	receipt client.Receipt

	batch *client.Batch
	// newest is the time of its newest line, or 0, and partial has the counters that it has been marked for.
	newest  int64
	partial item.CounterSet
	gaps    int
	// reached is how far the batch goes in each file that it has lines of.
	reached []client.ImportedFile

	reported, told time.Time
}

// chooseNames names the import. Earlier builds named a file by its head, so that stays its name if the branch knows it.
func (im *importer) chooseNames(ctx context.Context, files []*file, imported []client.ImportedFile) error {
	names := map[*file][sha256.Size]byte{}
	for _, f := range files {
		names[f], f.name = f.name, f.head
	}
	expected, err := im.Client.ExpectedBatch(ctx, arrange(files))
	for _, f := range files {
		if expected == 1 && !slices.ContainsFunc(imported, f.is) {
			f.name = names[f]
		}
	}
	im.name = arrange(files)
	// An import that is cut otherwise has another name, so that one whose plan is lost is still cut as it was.
	im.ofEarlierRelease = slices.ContainsFunc(im.known.Plans, func(p client.ImportPlan) bool { return p.Name == im.name })
	if !im.ofEarlierRelease {
		sum := sha256.Sum256([]byte(im.name))
		im.name = fmt.Sprintf("%s%x", client.ImportPrefix, sum[:6])
	}
	return err
}

// begin makes the import a feed, so that no window passes for whole before it has ended.
func (im *importer) begin(ctx context.Context) error {
	files := im.runs[0].files
	expected, err := im.Client.ExpectedBatch(ctx, im.name)
	if err != nil {
		return err
	}
	branch, err := im.Client.ReportLogFeed(ctx, im.name, "", time.Time{}, "")
	if err != nil {
		return err
	}
	if first := files[0].first; expected == 1 && first < branch.CountedUntil {
		return errors.Join(fmt.Errorf("nothing was imported: the branch has counts up to %s, or awaits them from a shipper, and %s starts at %s; %w",
			formatTime(branch.CountedUntil), files[0].path, formatTime(first), ErrNotNew), im.Client.RetireFeed(ctx, im.name))
	}
	im.had, im.hour, im.reported, im.told = expected-1, branch.Hour(), time.Now(), time.Now()
	im.countedUntil = branch.CountedUntil
	return nil
}

func formatTime(unix int64) string { return time.Unix(unix, 0).UTC().Format(time.RFC3339) }

// sendAll sends what the branch lacks of the plan's runs, and then adds the rest of its files if it may.
func (im *importer) sendAll(ctx context.Context, rest importRun) error {
	for _, r := range im.runs {
		im.progress.Bytes += r.storedBytes()
	}
	sent := im.progress.Sent
	for _, r := range im.runs {
		if err := im.sendRun(ctx, r); err != nil {
			return err
		}
	}
	if im.lacksFiles {
		return fmt.Errorf("a later run added a file that is not among these: %w", errChanged)
	} else if im.made < im.had {
		return errChanged
	}
	if im.unsaved {
		if err := im.Client.SaveImportPlan(ctx, im.saved()); err != nil {
			return err
		}
	}
	im.isWhole = true
	if len(rest.files) == 0 {
		return nil
	} else if !im.known.Shipped && !im.handedOver {
		return im.addRun(ctx, rest)
	} else if im.progress.Sent == sent {
		return fmt.Errorf("%s has further lines, which are left to its shipper; %w", rest.files[0].path, ErrNotNew)
	}
	for _, f := range rest.files {
		if !f.endsInPiece { // that one is named already
			im.progress.Left = append(im.progress.Left, f.path)
		}
	}
	return nil
}

// addRun saves and sends one more run.
func (im *importer) addRun(ctx context.Context, r importRun) error {
	for i, f := range r.files {
		// A file that was empty may start a moment earlier, if its cache holds lines back.
		if r.Files[i].From == 0 && f.first < im.progress.Last.Unix()-window.Grace {
			return fmt.Errorf("%s starts at %s, and the import has got to %s; %w", f.path, formatTime(f.first), formatTime(im.progress.Last.Unix()), ErrNotNew)
		}
	}
	if len(im.runs) == client.MaxImportRuns {
		return fmt.Errorf("the files have grown for %d runs, so use 'treetop ship' for the rest; %w", len(im.runs), ErrNotNew)
	}
	r.FirstBatch = im.made + 1
	im.runs = append(im.runs, r)
	if err := im.Client.SaveImportPlan(ctx, im.saved()); err != nil {
		return err
	}
	im.progress.Bytes += r.storedBytes()
	sent := im.progress.Sent
	err := im.sendRun(ctx, r)
	im.isWhole = im.progress.Sent == sent // a run with no batch binds nothing
	return err
}

func (im *importer) sendRun(ctx context.Context, r importRun) error {
	if r.FirstBatch != im.made+1 {
		return errChanged
	}
	files := r.confine()
	for _, f := range files {
		f.countsOthers = r.Newest != 0 // a run of an earlier release has none, and must give the same batches again
	}
	im.zones, im.grid = r.Zones, r.Zones.Calendar(int64(im.hour/time.Second)).Grid(time.Unix(cmp.Or(r.Newest, files[len(files)-1].first), 0))
	im.open()
	add, err := func(f *file, l *line) error { return im.add(ctx, f, l, countAndPass) }, error(nil)
	if r.CountedUntil != 0 {
		add, err = im.inOrder(ctx, files, max(r.CountedUntil, im.progress.Last.Unix()))
	}
	if err == nil {
		err = merge(ctx, files, im.Rules, add, func(read int64) { im.advance(ctx, read) })
	}
	if err == nil {
		err = im.send(ctx)
	}
	return cmp.Or(im.awaitSent(), err)
}

var errChanged = errors.New("an import of these files has been made with other contents or other flags, or under other settings of the fleet")

func (im *importer) open() {
	im.batch, im.newest, im.partial, im.gaps = client.NewLogBatch(im.hour, im.Rules.Counters...).InZones(im.zones), 0, 0, 0
	im.batch.AllowOverflow()
	im.reached = nil
}

func (im *importer) add(ctx context.Context, f *file, l *line, turn turn) error {
	p, at := im.progress, time.Unix(l.at, 0)
	if l.cause != nil {
		if p.Unreadable == 0 {
			p.Cause = fmt.Errorf("%s: %w", f.path, l.cause)
		}
		p.Unreadable += l.unreadable
		im.batch.AddGap(time.Unix(l.since, 0), time.Unix(l.until, 0), "import: "+l.cause.Error())
		// Gaps share a batch only so far, and would then be joined across the time between them.
		im.gaps++
		if im.gaps < window.MaxGaps {
			return nil
		}
		return im.send(ctx)
	}
	if im.rulesUnknown && strings.Contains(l.key, "?") {
		return errors.New("the branch has not yet heard from a coordinator which parameters to drop from a query: let it connect first")
	}
	addLine := func() error {
		if turn == passOnly {
			return nil
		}
		return im.batch.AddLine(at, l.key, l.values[:len(im.Rules.Counters)]...)
	}
	err := client.ErrBatchFull
	hasRoom := im.batch.Len() < batchKeys && (!f.countsOthers || im.batch.Room() >= accesslog.MostOthersBytes)
	if hasRoom && len(im.reached) < window.MaxImportedInBatch && (l.at <= im.newest || im.newest == 0 || im.grid.Floor(at) <= im.newest) {
		err = addLine()
	}
	if errors.Is(err, client.ErrBatchFull) {
		if err := im.send(ctx); err != nil {
			return err
		}
		err = addLine()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	// A batch that will not be sent again must have only lines that the branch has counted.
	if im.made+1 < im.had && l.end > f.counted && turn != countOnly {
		return errChanged
	}
	// And a new batch must have none: a lost import may have been run again with other files beside this one.
	if im.made >= im.had && l.end <= f.counted {
		return fmt.Errorf("another import has counted %s, so use 'treetop accept-loss' if the branch still awaits this one; %w", f.path, ErrNotNew)
	}
	if turn != countOnly {
		im.reach(f, l)
	}
	if turn == passOnly {
		return nil
	}
	// One file may end in the second in which the next starts.
	if im.made >= im.had && im.others[0] <= l.at && l.at < im.others[1] {
		return fmt.Errorf("another import has counted the time of %s; %w", f.path, ErrNotNew)
	}
	if l.unknown&^im.partial != 0 {
		im.partial |= l.unknown
		for i, counter := range im.Rules.Counters {
			if l.unknown.Has(i) {
				im.batch.MarkPartial(counter)
			}
		}
	}
	l.others.AddTo(im.batch, l.values[:len(im.Rules.Counters)])
	im.batch.MarkEarlier(time.Unix(l.orAt, 0))
	if l.bytesServed {
		im.batch.MarkBytesServed()
	}
	im.newest = max(im.newest, l.at)
	p.Lines++
	if p.Lines == 1 || at.Before(p.First) {
		p.First = at
	}
	if at.After(p.Last) {
		p.Last = at
	}
	return nil
}

// reach notes that the open batch has a file's lines up to this one.
func (im *importer) reach(f *file, l *line) {
	i := slices.IndexFunc(im.reached, f.is)
	if i < 0 {
		i, im.reached = len(im.reached), append(im.reached, client.ImportedFile{ID: f.id(), Head: f.firstSum})
	}
	f.newest = max(f.newest, f.first, l.at)
	r := &im.reached[i]
	r.Offset, r.Tail, r.TailBytes, r.Ended = l.end, l.sum, l.length, window.Period{f.first, f.newest}
}

// send ends the open batch. Of those that the branch had, only the last is sent again, for the branch to compare.
// It does not wait for the branch, so that the next batch is made meanwhile.
func (im *importer) send(ctx context.Context) error {
	if err := im.awaitSent(); err != nil {
		return err
	}
	defer im.open()
	im.made++
	if im.made < im.had {
		return nil
	}
	// A shipper that has run since the import was cut short may have counted the rest.
	if im.made > im.had && im.had > 0 && (im.handedOver || im.countedUntil > max(im.progress.Last.Unix(), 0)+window.Grace) {
		return ErrNotNew
	}
	// So may one whose batches the branch has lost with those of the import.
	if acknowledged := im.known.Acknowledged[im.name]; im.known.Shipped && im.had < acknowledged && acknowledged < im.made {
		im.isWhole = true
		return fmt.Errorf("the branch has its lost batches again, and the rest is left to its shipper; %w", ErrNotNew)
	}
	im.batch.MarkImported(im.reached...)
	delivery := client.Delivery{
		Producer: im.name, Number: im.made, Batch: im.batch, Asked: im.made <= im.had+1, Rerun: true, Retrying: im.Retrying,
		Earlier: func(uint64) (*client.Batch, error) { return nil, errGoneBack },
	}
	im.sending = new(errgroup.Group)
	im.sending.Go(func() (err error) {
		im.receipt, err = im.Client.Deliver(ctx, delivery)
		return err
	})
	return nil
}

// awaitSent waits until the branch has the batch that is on its way, if there is one.
func (im *importer) awaitSent() error {
	if im.sending == nil {
		return nil
	}
	err := im.sending.Wait()
	im.sending = nil
	if errors.As(err, new(*client.TakenError)) {
		return errChanged
	} else if p, ok := errors.AsType[*client.Problem](err); ok && p.Rival != "" {
		return fmt.Errorf("the shipper %q has counted the same time; %w", p.Rival, ErrNotNew)
	}
	if err == nil && !im.receipt.Duplicate {
		im.progress.Sent++
	}
	return err
}

// advance notes that more bytes have been read, and tells whoever is due to hear.
func (im *importer) advance(ctx context.Context, read int64) {
	im.progress.Read += read
	if im.Progress != nil && time.Since(im.told) >= tellEvery {
		im.told = time.Now()
		im.Progress(*im.progress)
	}
	if time.Since(im.reported) >= client.FeedEvery {
		im.reported = time.Now()
		_, _ = im.Client.ReportLogFeed(ctx, im.name, "", time.Time{}, "it is importing old logs") // the next batch meets any lasting failure
	}
}
