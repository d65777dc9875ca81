package nginx

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/spool"
	"github.com/fernway/treetop/internal/sys/uptime"
)

// The keeper of nginx's spool records a loss while a worker serves without the module. It reads no
// settings: a worker that has the module holds a lock on the spool before it takes its title.

const (
	// The keeper rests this long between two looks, or longer on a machine with many processes.
	shortestRest, restPerWork = 200 * time.Millisecond, 40
	// relockPatience is far more than a worker takes to get its lock back after it reopens its logs.
	relockPatience = 2 * time.Second
	// lossEvery is how often a loss is recorded again while its worker serves.
	lossEvery = 10 * time.Second
)

// nginxService matches the control group of Debian's unit, whatever command that has been given.
var nginxService = regexp.MustCompile(`(?m):/system\.slice/nginx\.service$`)

var errNoModule = errors.New("a worker of nginx does not write to the spool through Treetop's module, so its time is a gap: run 'treetop spool setup nginx'")

// Witness looks at nginx's workers until ctx ends. Of a spool that no worker has locked, it only notes whether it is unwatched.
func (nginx) Witness(ctx context.Context, path string, _ time.Duration, logger *slog.Logger) {
	w := workerWitness{path: path}
	defer w.close()
	for said := ""; ctx.Err() == nil; {
		began := time.Now()
		err := w.look()
		if err != nil && err.Error() != said {
			logger.Error("requests may not reach the spool", "error", err)
		}
		said = fmt.Sprint(err)
		time.Sleep(min(max(shortestRest, restPerWork*time.Since(began)), relockPatience))
	}
}

// CheckWorkers is one look of Witness. It fails if it has recorded a loss.
func CheckWorkers(path string) error {
	w := workerWitness{path: path, sawLine: true}
	defer w.close()
	return w.look()
}

type workerWitness struct {
	path  string
	locks *spool.NginxLocks
	// hasModule has the verdict on each worker of the last look. A worker's settings never change.
	hasModule map[nginxWorker]bool
	recorded  time.Time
	// sawLine means that a line has shown whether the spool is from before the module.
	sawLine bool
}

func (w *workerWitness) close() {
	if w.locks != nil {
		_ = w.locks.Close() // each write was synced
	}
}

// open follows the spool to a new file, and keeps one that may no longer be opened. The keeper itself reports a failure.
func (w *workerWitness) open() bool {
	if w.locks != nil && !w.locks.Displaced() {
		return true
	}
	locks, err := spool.OpenNginxLocks(w.path)
	if !errors.Is(err, os.ErrPermission) {
		w.close()
		w.locks, w.hasModule = nil, nil
	}
	if err == nil {
		w.locks = &locks
	}
	return w.locks != nil
}

func (w *workerWitness) look() error {
	if !spool.Is(w.path) || !w.open() {
		return nil
	} else if w.locks.Note().Settings == "" && !w.locks.AreHeld() {
		var err error
		if !w.sawLine {
			w.sawLine, err = w.locks.NoteUnwatched()
		}
		return err
	}
	workers := localWorkers()
	note, err := w.learn(workers)
	err = errors.Join(err, w.locks.ReportKilled())
	verdicts, isNew, lacks := map[nginxWorker]bool{}, false, false
	for _, worker := range workers {
		isOurs := worker.settings == note.Settings || note.Settings == Settings && worker.inService
		if note.Settings == "" || !isOurs || note.Boot == uptime.Now().Boot && worker.started <= note.Tick {
			continue
		}
		has, known := w.hasModule[worker]
		if !known {
			has = w.holdsLock(worker, lacks)
		}
		verdicts[worker], lacks, isNew = has, lacks || !has, isNew || !has && !known
	}
	// One more loss after the last such worker has gone takes the gap up to its end.
	for worker, has := range w.hasModule {
		_, runs := verdicts[worker]
		isNew = isNew || !has && !runs
	}
	if isNew || lacks && time.Since(w.recorded) >= lossEvery {
		if err := w.locks.RecordLoss(); err != nil {
			return err
		}
		w.recorded = time.Now()
	}
	w.hasModule = verdicts
	if lacks {
		err = errors.Join(err, errNoModule)
	}
	// The first process is hidden together with those of other users.
	if cache.ProcFile("/proc/1", "comm") == "" {
		return errors.Join(err, errors.New("the keeper cannot see nginx's workers in /proc"))
	}
	return errors.Join(err, w.locks.Vouch())
}

// learn returns the spool's note. It first notes the nginx whose workers hold the locks, if that
// was set up by hand or has moved to other settings.
func (w *workerWitness) learn(workers []nginxWorker) (spool.NginxNote, error) {
	note := w.locks.Note()
	learnt := note
	for _, worker := range workers {
		if worker.settings == "" || !w.locks.HeldBy(worker.pid) {
			continue
		} else if worker.settings == note.Settings {
			return note, nil
		} else if learnt == note || worker.started < learnt.Tick {
			learnt = spool.NginxNote{Settings: worker.settings, Boot: uptime.Now().Boot, Tick: worker.started}
		}
	}
	if learnt == note {
		return note, nil
	}
	return learnt, w.locks.SetNote(learnt)
}

// holdsLock judges a worker at first sight. One that had ended before its lock was tried gets the
// benefit of the doubt. There is no need to wait for one if the time is a gap anyway.
func (w *workerWitness) holdsLock(worker nginxWorker, isGap bool) bool {
	if w.locks.HeldBy(worker.pid) || !worker.runs() {
		return true
	}
	for end := time.Now().Add(relockPatience); !isGap && worker.runs() && time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		if w.locks.HeldBy(worker.pid) {
			return true
		}
	}
	return w.locks.HeldBy(worker.pid)
}

// noteNginx tells the keeper that from now on each new worker with some settings must have the module.
// With no settings, none need.
func noteNginx(path, settings string) error {
	locks, err := spool.OpenNginxLocks(path)
	if err != nil {
		return err
	}
	var now unix.Timespec
	err = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now)
	if err == nil && locks.Note().Settings != settings {
		const tick = 10 * time.Millisecond
		err = locks.SetNote(spool.NginxNote{Settings: settings, Boot: uptime.Now().Boot, Tick: uint64(now.Nano() / int64(tick))})
	}
	return errors.Join(err, locks.Close())
}
