package setup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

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

// WitnessNginx looks at nginx's workers until ctx ends. Of a spool that no worker has locked, it only notes whether it is unwatched.
func WitnessNginx(ctx context.Context, path string, logger *slog.Logger) {
	w := nginxWitness{path: path}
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

// CheckNginxsWorkers is one look of WitnessNginx. It fails if it has recorded a loss.
func CheckNginxsWorkers(path string) error {
	w := nginxWitness{path: path, sawLine: true}
	defer w.close()
	return w.look()
}

type nginxWitness struct {
	path  string
	locks *spool.NginxLocks
	// hasModule has the verdict on each worker of the last look. A worker's settings never change.
	hasModule map[nginxWorker]bool
	recorded  time.Time
	// sawLine means that a line has shown whether the spool is from before the module.
	sawLine bool
}

func (w *nginxWitness) close() {
	if w.locks != nil {
		_ = w.locks.Close() // each write was synced
	}
}

// open follows the spool to a new file, and keeps one that may no longer be opened. The keeper itself reports a failure.
func (w *nginxWitness) open() bool {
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

func (w *nginxWitness) look() error {
	if !spool.Is(w.path) || !w.open() {
		return nil
	} else if w.locks.Note().Settings == "" && !w.locks.AreHeld() {
		var err error
		if !w.sawLine {
			w.sawLine, err = w.locks.NoteUnwatched()
		}
		return err
	}
	workers := localNginxWorkers()
	note, err := w.learn(workers)
	verdicts, isNew, lacks := map[nginxWorker]bool{}, false, false
	for _, worker := range workers {
		isOurs := worker.settings == note.Settings || note.Settings == NginxSettings && worker.inService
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
	if factOf("/proc/1", "comm") == "" {
		return errors.Join(err, errors.New("the keeper cannot see nginx's workers in /proc"))
	}
	return errors.Join(err, w.locks.Vouch())
}

// learn returns the spool's note. It first notes the nginx whose workers hold the locks, if that
// was set up by hand or has moved to other settings.
func (w *nginxWitness) learn(workers []nginxWorker) (spool.NginxNote, error) {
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
func (w *nginxWitness) holdsLock(worker nginxWorker, isGap bool) bool {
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

// An nginxWorker is a process that serves requests.
type nginxWorker struct {
	pid int
	// started is in ticks since the boot.
	started uint64
	// settings tells its nginx from others. It is "" if its master's command does not show that.
	settings  string
	inService bool
}

func (w nginxWorker) title() string { return factOf(fmt.Sprint("/proc/", w.pid), "cmdline") }

// runs is false from before a worker's files are closed.
func (w nginxWorker) runs() bool { return w.title() != "" }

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

var (
	nginxsWorker = regexp.MustCompile(`^nginx: worker process`)
	// ownNginx matches a master that is known by its command: one whose paths are all absolute.
	ownNginx, relativePath = regexp.MustCompile(`^nginx: master process (/[^\x00]*|[^\x00]* -p ?/[^\x00]*)`), regexp.MustCompile(` -p ?[^/ ]`)
)

// localNginxWorkers returns the workers of each nginx that is not in a container.
func localNginxWorkers() (workers []nginxWorker) {
	for _, process := range localProcessesOf("nginx") {
		var pid int
		_, _ = fmt.Sscanf(process, "/proc/%d", &pid) // processesOf returns no other kind
		p, _ := procfs.NewProc(pid)                  // one that has ended has no stat
		stat, err := p.Stat()
		if err != nil || !nginxsWorker.MatchString(factOf(process, "cmdline")) {
			continue
		}
		master := factOf(fmt.Sprint("/proc/", stat.PPID), "cmdline")
		settings := words(nginxCommand, master)
		if debiansCommand.MatchString(master) && !otherSettings.MatchString(master) {
			settings = NginxSettings
		} else if settings == "" && !relativePath.MatchString(master) {
			settings = words(ownNginx, master)
		}
		workers = append(workers, nginxWorker{pid, stat.Starttime, settings, nginxService.MatchString(factOf(process, "cgroup"))})
	}
	return workers
}
