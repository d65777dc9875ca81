// Package varnish has all that is particular to Varnish: its parameters (install.go), the varnishncsa
// that writes its own log (varnishncsa.go), and the logger that copies its log to a spool.
//
// Varnish writes no file, only a ring in shared memory. varnishncsa starts reading at the ring's
// end, so it misses whatever is served before it starts, and nothing shows that. This logger reads
// the ring itself, and keeps its place in the spool's header. A restart of the logger therefore
// loses nothing while the ring has that place, and is reported as a loss if it has not.
//
// It knows only where records begin and end. The real varnishncsa makes the lines, from a file of
// whole transactions.
package varnish

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/ship/spool"
	"github.com/fernway/treetop/internal/sys/uptime"
)

const (
	// pollEvery is well below the shortest run of a Varnish that does not fail.
	pollEvery  = 250 * time.Millisecond
	retryEvery = time.Second
	// signalGrace is how long a logger that holds lines back goes on after it is told to stop. A signal
	// to flush that was sent just before can reach it later.
	signalGrace = time.Second
	// longestUnwatched is how long the logger may look away between two runs of Varnish. After that
	// it must assume that there was a third.
	longestUnwatched = 10 * time.Second
	// chunkSize bounds the records that one varnishncsa is given.
	chunkSize = 4 << 20
)

// A Config says what to copy where.
type Config struct {
	Spool string
	// Name is varnishd's -n. It is empty for the default.
	Name string
	// Format has varnishncsa's arguments that choose and format transactions.
	Format []string
	// While Flush has a signal in it, no line is held back, so the next logger needs no saved memory.
	Flush  <-chan os.Signal
	Logger *slog.Logger
}

// memoryFile is in the folder that systemd keeps for the logger until a reboot, or else beside the spool.
func (c Config) memoryFile() string {
	return filepath.Join(cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), filepath.Dir(c.Spool)), filepath.Base(c.Spool)+".open")
}

// A copier is a running logger.
type copier struct {
	Config
	boot string
	// ring outlasts a failure of the spool, since Varnish may delete it meanwhile.
	ring *ring
	// watched is when the logger last knew which Varnish was running, if any.
	watched time.Time
	runs    runCounter
	// leftEnd is where a ring ended that was taken for an earlier boot's, or 0.
	leftEnd int64
	// scanned is when moveAfter reached its place.
	scanned time.Time
	// worker watches that of ring. hasNewRing says that no noted start has been matched with that ring yet.
	worker     workerWatch
	hasNewRing bool
	// compiling is the noted start that the last look found in the working folder, with no worker so far.
	compiling string
	// finished says that the worker is dead, and that its last lines are in the spool.
	finished bool
	// awaited is the time since which a started Varnish has been out of sight with no loss recorded, or zero.
	awaited time.Time
	// awaitedStart names the start that was running at the last look, or is empty.
	awaitedStart string
	// disguisesParts says that the parts of ESI pages are wanted, and that varnishncsa has no flag for them.
	disguisesParts bool
	// personal says that the lines are to have clients and agents.
	personal bool

	out    *spool.Logger
	note   spool.LoggerNote
	cursor *cursor // nil until the note is of the ring
}

// Run copies until ctx ends, and then copies what is left. It outlasts Varnish, and any failure.
func Run(ctx context.Context, config Config) error {
	c := copier{Config: config, boot: bootID(), watched: time.Now()}
	defer c.dropRing()
	var err error
	c.runs, err = countRuns(c.workdirs())
	if err != nil {
		c.Logger.Warn("cannot watch Varnish's folder, so a restart of it can be a gap: raise fs.inotify.max_user_instances", "error", err)
	}
	defer c.runs.close()
	if !slices.ContainsFunc(c.workdirs(), exists) {
		c.Logger.Warn("Varnish has not run here yet: if it is running, give this logger the same -n", "folder", c.workdir())
	}
	c.Format = slices.Clone(c.Format)
	for i, arg := range c.Format {
		c.Format[i] = spool.VarnishsFormat(c.Spool, arg)
		c.personal = c.personal || c.Format[i] != arg
	}
	// Before Varnish 6.4, varnishncsa has no -E.
	if flags, err := runTool(toolPatience, nil, "varnishncsa", "--optstring"); err == nil && !bytes.ContainsRune(flags, 'E') {
		c.disguisesParts = slices.Contains(c.Format, "-E")
		c.Format = slices.DeleteFunc(c.Format, func(arg string) bool { return arg == "-E" })
	}
	for said := ""; ; time.Sleep(retryEvery) {
		last := ctx.Err() != nil
		err := c.run(ctx)
		if err == nil || last {
			return err
		}
		if err.Error() != said {
			said = err.Error()
			c.Logger.Warn("cannot copy Varnish's log, and will keep trying", "error", err)
		}
	}
}

func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, a power cut is a loss
	first, _, _ := strings.Cut(string(id), "-")
	return first
}

func (c *copier) dropRing() {
	if c.ring != nil {
		_ = c.ring.close() // it fails only for memory that is not mapped
	}
	c.ring, c.cursor, c.worker, c.finished = nil, nil, workerWatch{}, false
}

func (c *copier) run(ctx context.Context) (err error) {
	c.out, err = spool.OpenLogger(c.Spool)
	if err != nil {
		return err
	}
	defer c.out.Close()
	// After any other failure the logger goes on from its place, and finds out what it has missed.
	defer func() {
		if err != nil && (errors.Is(err, errUnknownLayout) || c.note == spool.LoggerNote{}) {
			c.awaited = cmp.Or(c.awaited, time.Now().Add(-startPatience))
			err = errors.Join(err, c.await(true))
		}
	}()
	c.noteWorkdirs()
	if err := c.loadNote(); err != nil {
		return err
	}
	for last, grace := false, signalGrace; !last; {
		last = ctx.Err() != nil
		began := time.Now()
		if err := c.step(ctx); err != nil {
			return err
		}
		if err := c.settleStarts(); err != nil {
			return err
		}
		if err := c.out.Reach(c.reached(began)); err != nil {
			return err
		}
		if last && grace > 0 && c.cursor != nil && c.cursor.holdsLines() {
			last, grace = false, grace-pollEvery
			time.Sleep(pollEvery)
		}
		uptime.Sleep(ctx, pollEvery)
	}
	if c.ring != nil {
		_, alive := c.ring.worker()
		c.note.Absent = alive || c.ring.endFrom(c.cursor.place) != c.cursor.place // it may have ended during the last step
		c.note.Ended = c.finished && !c.note.Absent
	}
	return c.out.Save(c.note)
}

// reached returns the time up to which all is copied or reported, after a step that began at a time.
func (c *copier) reached(began time.Time) time.Time {
	if !c.awaited.IsZero() {
		return c.awaited.Add(-pollEvery)
	} else if !c.finished && !c.worker.missedAt.IsZero() {
		return c.worker.missedAt.Add(-pollEvery) // if it is dead, its last lines are still to come
	}
	return began
}

// loadNote starts a new spool at the ring's end, since an earlier spool may have had the rest.
func (c *copier) loadNote() error {
	c.cursor = nil
	note, err := c.out.Note()
	if err != nil {
		return err
	}
	if note != nil {
		c.note = *note
		return nil
	}
	return c.moveAfter(0)
}

// moveAfter saves the place after a transaction. Id 0 stands for the newest. If the ring lacks it,
// the place stays, and any request before that place is a loss.
func (c *copier) moveAfter(id uint64) error {
	if err := c.findRing(); err != nil {
		return err
	}
	var latest string // times have a fixed width
	note, found, skips := spool.LoggerNote{Ended: true}, false, false
	if c.ring != nil {
		// The logger waits for this, while Varnish goes on to overwrite the place.
		place, err := c.ring.walk(0, func(batch []byte, after int64) (bool, error) {
			if id == 0 {
				return false, nil
			}
			got, _, ends, err := c.ring.describe(batch)
			if err != nil {
				return false, err
			}
			latest = max(latest, c.ring.text(batch, c.ring.tagTime, "Resp: "))
			found, skips = ends && got == id, skips || latest != "" && after <= c.note.Place
			return found, nil
		})
		if err != nil {
			return err
		}
		note, c.scanned = spool.LoggerNote{Source: c.ring.name, Place: place}, time.Now()
		_, note.Absent = c.ring.worker() // a boot may come before any logger reads on from here
	}
	switch {
	case id == 0:
		return c.save(note)
	case found:
		return errors.Join(c.saveCut(cut{note.Place, microsOf(latest)}), c.save(note))
	case skips:
		return c.out.Lost(spool.MoveUnproven)
	}
	return nil
}

func (c *copier) findRing() (err error) {
	if c.ring == nil {
		c.ring, err = openRing(c.workdir())
		c.runs.looked(c.ring != nil)
	}
	return err
}

func (c *copier) save(note spool.LoggerNote) error {
	note.Boot = c.boot
	c.note = note
	return c.out.Save(note)
}

// step copies all that is new, from one run of Varnish and then from the next.
func (c *copier) step(ctx context.Context) error {
	if err := c.out.Check(); err != nil {
		return err
	}
	c.runs.drain() // or a long run's reloads could fill inotify's queue
	for {
		if err := c.attach(); err != nil || c.cursor == nil {
			return err
		}
		now, ended := time.Now(), c.ring.deleted() || c.ring.workdir() != c.workdir()
		if !ended {
			c.watched = now
		}
		isOver := ended || c.worker.isDead(c.ring)
		err := c.copy(ctx, isOver)
		c.finished = isOver && err == nil
		if err != nil || !ended {
			return err
		}
		if err := c.save(spool.LoggerNote{Source: c.note.Source, Ended: true}); err != nil {
			return err
		}
		c.dropRing()
	}
}

// attach gives the copier a cursor, unless there is no ring to read.
func (c *copier) attach() error {
	if c.cursor != nil {
		return nil
	}
	mayHideRun := c.runs.workdirs == nil && time.Since(c.watched) > shortestRun // with no inotify
	if err := c.findRing(); err != nil {
		return err
	}
	if c.runs.missed {
		if err := c.lose(spool.LoggerAbsent); err != nil {
			return err
		}
		c.runs.missed = false
	}
	if err := c.dropLeftRing(); err != nil {
		return err
	}
	next, sameBoot := c.note, c.note.Boot == c.boot
	if c.ring == nil || c.ring.name != next.Source {
		// A power cut under a running logger takes only what was not yet synced.
		now := time.Now()
		if next.Absent || !next.Ended && sameBoot || now.Sub(c.watched) > longestUnwatched || mayHideRun {
			if err := c.lose(spool.LoggerAbsent); err != nil {
				return err
			}
		}
		next, c.watched = spool.LoggerNote{Source: next.Source, Place: next.Place, Holds: next.Holds, Ended: true}, now
		if c.ring != nil {
			next, c.hasNewRing = spool.LoggerNote{Source: c.ring.name}, true
		}
	}
	next.Boot, next.Absent = c.boot, false
	if c.ring != nil {
		next.Holds = cmp.Or(next.Holds, next.Place+1)
	}
	if next != c.note {
		if err := c.save(next); err != nil {
			return err
		}
	}
	if c.ring != nil {
		c.cursor = newCursor(c.ring, next.Place)
		c.cursor.cut, c.cursor.holds, c.cursor.personal = c.loadCut(), next.Holds, c.personal
		if c.cursor.recall(c.memoryFile()) {
			_ = c.cursor.remember(c.memoryFile()) // it may have had more than is needed now
		} else {
			_ = os.Remove(c.memoryFile()) // there may be none
		}
	}
	return nil
}

// dropLeftRing drops a ring that a power cut has left, since the place in it may not have been
// synced. But a container can show two boot ids in one boot, so a ring that grows is taken up again.
func (c *copier) dropLeftRing() error {
	before := c.leftEnd
	c.leftEnd = 0
	if c.ring == nil || c.ring.name != c.note.Source || !c.note.Ended && c.note.Boot == c.boot {
		return nil
	}
	end := c.ring.endFrom(before)
	if before == 0 || end == before {
		c.leftEnd = end
		c.dropRing()
		return nil
	}
	if c.note.Place == 0 { // an earlier release kept none
		if err := c.lose(spool.LoggerLostPlace); err != nil {
			return err
		}
	}
	return c.save(spool.LoggerNote{Source: c.note.Source, Place: cmp.Or(c.note.Place, before), Holds: c.note.Holds})
}

func (c *copier) lose(cause spool.Cause) error {
	c.Logger.Warn("requests may be missing from the spool", "reason", cause.String())
	return c.out.Lost(cause)
}

// copy appends the lines of the transactions that have ended. Once ctx has ended it may leave those
// that end meanwhile, since a logger that is slower than Varnish would otherwise never stop.
func (c *copier) copy(ctx context.Context, runEnded bool) error {
	past := (c.ring.newestSegment() + 1) * c.ring.segmentSize
	for more := true; more; {
		var chunk []byte
		for more && len(chunk) < chunkSize {
			_, records, err := c.cursor.next()
			if err != nil {
				return err
			}
			chunk, more = append(chunk, records...), records != nil
		}
		c.cursor.noteReclen()
		flushes := len(c.Flush) > 0
		if runEnded && !more || c.cursor.lost || flushes {
			chunk = append(chunk, c.cursor.releaseFetches()...)
		}
		if flushes {
			chunk = append(chunk, c.cursor.releaseParts()...)
		}
		// A run's last lines take the place just beyond its ring's end, so no later logger writes them again.
		place := max(c.cursor.place, c.note.Place)
		if runEnded && !more {
			chunk, place = append(chunk, c.cursor.unfinished()...), c.cursor.place+1
		}
		if c.cursor.place < c.note.Place {
			chunk = nil
		}
		if c.cursor.lost {
			if err := c.lose(spool.LoggerOverrun); err != nil {
				return err
			}
		} else if len(chunk) == 0 && c.cursor.place-c.note.Place < c.ring.segmentSize {
			return nil // an idle Varnish fills the ring too, but slowly
		}
		c.cursor.stockUntil = c.stockUntil()
		chunk = c.cursor.markCuts(chunk)
		if c.disguisesParts {
			c.ring.disguiseParts(chunk)
		}
		lines, err := c.ring.format(chunk, c.Format)
		if err == nil {
			err = c.out.Append(withChecksums(lines), place)
		}
		if err != nil {
			return err
		}
		c.cursor.lost, c.note.Place = false, place
		_ = c.cursor.remember(c.memoryFile()) // a failure costs at most a gap at the next restart
		more = more && (runEnded || ctx.Err() == nil || c.cursor.place < past)
	}
	return nil
}

// StartNow has a spool's logger, which must not be running, start with the next request.
func StartNow(config Config) error {
	return offline(config, func(c *copier) error {
		if err := c.moveAfter(0); err != nil || c.ring == nil {
			return err
		}
		return c.saveCut(cut{c.note.Place, c.scanned.UnixMicro()})
	})
}

// StartAfter has it start after a request that another logger wrote at a given time.
func StartAfter(config Config, id uint64, written time.Time) error {
	return offline(config, func(c *copier) error {
		if err := errors.Join(c.loadNote(), c.findRing()); err != nil || c.ring == nil {
			return err
		}
		if began, _ := c.ring.worker(); written.Before(began) {
			id = math.MaxUint64 // each run uses the same ids, so this run's must not be found
		}
		return c.moveAfter(id)
	})
}

func offline(config Config, work func(*copier) error) (err error) {
	c := &copier{Config: config, boot: bootID()}
	c.out, err = spool.OpenLogger(c.Spool)
	if err != nil {
		return err
	}
	defer c.dropRing()
	return errors.Join(work(c), c.out.Close())
}
