package squid

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/spool"
	"github.com/fernway/treetop/internal/sys/uptime"
)

// askSquidEvery bounds the end of a run that no comparison covers, unless Squid's unit asks at its stop.
const askSquidEvery = time.Second

// leakySlowdown times the keeper's pace is how seldom a Squid is asked that leaks memory for it. At the
// package's pace that is every four minutes, or 2 MB a day for each worker.
const leakySlowdown = 24

// A busy Squid's list of requests is long, so the keeper rests this many times as long as the last one took.
const restPerListing, longestListingRest = 50, 5 * time.Second

var errLeaky = errors.New("it is Squid 5 with several workers, which leaks memory at each question and so is asked seldom: give it one worker, or upgrade it")

// errNoSquid says that no Squid is known to write the spool, which may well be another cache's.
var errNoSquid = errors.New("no Squid in sight has settings that name the spool")

// A countWitness finds the Squid of a spool, and has its count of requests compared with the lines.
// Settings only show where to ask. Whether lines are missing is for the count to say.
type countWitness struct {
	cache.Machine
	spool.SquidWitness
	where spool.SquidAddress
	// namedNow and last are given to each answer.
	namedNow, last bool
	// wary makes it use only such settings and addresses as root alone can have chosen. given is one of those.
	wary  bool
	given string
	// leakedAt is when Squid last gave an answer that leaked. It is then left alone for the time rest.
	leakedAt time.Time
	rest     time.Duration
	// hasAnswered is of the last question, and leaks is from the last answer.
	hasAnswered, leaks bool
	// nextListing is when Squid may next be asked for its requests under way.
	nextListing time.Time
}

// Witness compares a spool with its Squid's count of requests until ctx ends, and vouches for it
// to the shipper. It leaves the spool of any other cache alone. every is the keeper's slowest pace.
func (squid) Witness(ctx context.Context, path string, every time.Duration, logger *slog.Logger) {
	w := countWitness{SquidWitness: spool.SquidWitness{Path: path}, rest: leakySlowdown * every}
	defer w.Close()
	var deaths deathWatch
	defer deaths.close()
	var diedAt time.Time // until the spool has it
	began, lastLoss, lastVouched := time.Now(), time.Time{}, time.Now()
	for said := ""; ctx.Err() == nil; {
		asked, pause := time.Now(), min(every, askSquidEvery)
		c, err := w.compare(ctx)
		if deaths.look(w.where.Settings, w.leaks || w.hasAnswered) && diedAt.IsZero() {
			diedAt = asked
		}
		if !diedAt.IsZero() && w.NoteDeath(diedAt) == nil {
			diedAt = time.Time{}
		}
		if err == nil && c.Vouched && diedAt.IsZero() {
			err, said, lastVouched = w.Vouch(asked), "", asked
		}
		if c.Lost && time.Since(lastLoss) > time.Minute {
			lastLoss = asked
			logger.Error("the spool does not match Squid's count of requests, which is a gap: see Squid's cache.log and 'treetop doctor', and reload Squid")
		}
		switch {
		case err != nil && w.where == spool.SquidAddress{}:
			pause = min(every, 100*time.Millisecond+time.Since(began)/4) // Squid may be starting too
		case c.Outdated, errors.Is(err, errManagerRefuses):
			pause = every // each question may be a line in Squid's own log
		}
		// Squid does not listen while it reloads, or for the last 30 s of its run.
		isLasting := errors.Is(err, errManagerRefuses) || time.Since(lastVouched) > time.Minute
		if err != nil && isLasting && w.where != (spool.SquidAddress{}) && err.Error() != said {
			said = err.Error()
			logger.Error("cannot compare the spool with Squid's count of requests, so the branch is not fed", "error", err)
		}
		uptime.Sleep(ctx, pause)
	}
}

// Ask makes one comparison, and notes for the keeper where Squid answers. address may be "".
// last says that Squid is about to be stopped. With no spool it does nothing.
func Ask(ctx context.Context, path, address string, last bool) error {
	w := countWitness{SquidWitness: spool.SquidWitness{Path: path}, last: last, wary: os.Geteuid() == 0, given: address}
	defer w.Close()
	if err := w.Open(); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if address != "" {
		if err := w.SetWhere(spool.SquidAddress{Address: address, Settings: w.Where().Settings}); err != nil {
			return err
		}
	}
	_, err := w.compare(ctx)
	for tries := 1; errors.Is(err, spool.ErrOvertaken) && tries < 5; tries++ {
		_, err = w.compare(ctx)
	}
	return err
}

// Confirm fails unless Squid is stopped, or tells its count.
func (s squid) Confirm(ctx context.Context) error {
	w := countWitness{Machine: s.Machine, SquidWitness: spool.SquidWitness{Path: s.Spool("squid")}, namedNow: true}
	defer w.Close()
	if err := w.Open(); err != nil {
		return err
	} else if err := w.SetWhere(spool.SquidAddress{Settings: s.Root + Settings}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	for {
		_, err := w.compare(ctx) // Squid may still be reloading, with no port open
		if err == nil {
			return nil
		} else if ctx.Err() != nil || errors.Is(err, errManagerRefuses) {
			return fmt.Errorf("the spool is set up, but the branch is not fed until its keeper can ask Squid for its count of requests: %w", err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (w *countWitness) compare(ctx context.Context) (spool.Comparison, error) {
	if err := w.Open(); err != nil {
		return spool.Comparison{}, err
	}
	// Root may have noted a port from settings that the keeper cannot read. A new spool has no note.
	noted := w.Where()
	if w.wary && noted.Address != w.given && !slices.Contains(managerAddresses(w.parse(noted.Settings)), noted.Address) {
		noted.Address = w.given
	}
	w.where = cmp.Or(noted, w.where)
	if w.where == (spool.SquidAddress{}) && !w.findSettings() {
		return spool.Comparison{}, errNoSquid
	}
	var unanswered error
	c, err := w.Compare(func() spool.SquidAnswer {
		if time.Since(w.leakedAt) < w.rest {
			unanswered = errLeaky
			return spool.SquidAnswer{State: spool.Busy}
		}
		var a managersAnswer
		a, unanswered = w.ask(ctx)
		w.hasAnswered = a.State == spool.Answered
		if w.hasAnswered {
			w.leaks = a.leaks
		}
		if a.leaks {
			w.leakedAt = time.Now()
		}
		a.NamedNow, a.Last = w.namedNow, w.last
		if began := time.Now(); a.State == spool.Answered && (a.Last || !a.leaks && began.After(w.nextListing)) {
			listRequests(ctx, w.where.Address, &a.SquidAnswer)
			w.nextListing = began.Add(min(restPerListing*time.Since(began), longestListingRest))
			if !a.Listed {
				w.nextListing = began.Add(time.Minute) // each refusal may be a line in Squid's cache.log
			}
		}
		return a.SquidAnswer
	})
	if err == nil && w.where != noted {
		_ = w.SetWhere(w.where) // the next comparison tries again, and this process needs no note
	}
	return c, cmp.Or(err, unanswered)
}

// findSettings looks for settings that name the spool, and that Debian's or a running Squid starts from.
func (w *countWitness) findSettings() bool {
	for _, settings := range knownSettings(w.Machine, nil) {
		if w.isNamedIn(w.parse(settings)) {
			w.where.Settings = settings
			return true
		}
	}
	return false
}

// parse returns what it may read of some settings. Their path is from the spool's note or from a
// process's command, so Squid's user may have chosen it.
func (w *countWitness) parse(settings string) []squidLine {
	if w.wary && settings != w.Root+Settings {
		settings = cache.FollowLinks(settings)
		if !isRootsText(settings) {
			return nil
		}
	}
	lines, _ := parseSettings(settings) // they may be secret
	return lines
}

// isRootsText reports whether a path with no links names a file of a fair size, which only root can
// change or replace. The kernel's own files have no size, or a vast one.
func isRootsText(path string) bool {
	if info, err := os.Lstat(path); err != nil || !filepath.IsAbs(path) || info.Size() == 0 || info.Size() > 16<<20 {
		return false
	}
	for ; path != "/"; path = filepath.Dir(path) {
		info, err := os.Lstat(path)
		if err != nil || info.Sys().(*syscall.Stat_t).Uid != 0 || info.Mode()&0o022 != 0 && info.Mode()&fs.ModeSticky == 0 {
			return false
		}
	}
	return true
}

func (w *countWitness) isNamedIn(lines []squidLine) bool {
	path, _ := filepath.Abs(spool.Locate(w.Path)) // no line names ""
	return slices.ContainsFunc(lines, func(l squidLine) bool {
		return l.words[0] == "access_log" && cache.FollowLinks(spool.Locate(l.log())) == cache.FollowLinks(path)
	})
}

// ask tries the address that answered last. Failing that, Squid may have been given other ports.
func (w *countWitness) ask(ctx context.Context) (managersAnswer, error) {
	var addresses []string
	if w.where.Address != "" {
		a, err := askManager(ctx, w.where.Address)
		if err == nil || errors.Is(err, context.DeadlineExceeded) {
			return a, err
		}
		addresses = append(addresses, w.where.Address)
	}
	runs := w.runs()
	if !runs && w.findSettings() { // it may have moved to other settings
		runs = w.runs()
	}
	lines := w.parse(w.where.Settings)
	addresses = append(managerAddresses(lines), addresses...)
	answer, failure := managersAnswer{SquidAnswer: spool.SquidAnswer{State: spool.Refusing}}, fmt.Errorf("no port of Squid's is known: %w", errManagerRefuses)
	closed := true
	for _, address := range addresses {
		if !runs && address != w.where.Address {
			continue // whatever listens there is not this spool's Squid
		}
		a, err := askManager(ctx, address)
		if err == nil {
			w.where.Address = address
			a.NamedFromStart = w.isNamedIn(lines) && !changedSince(lines, time.Now().Add(-a.Up))
			return a, nil
		}
		if closed { // the first port that is open says most
			answer, failure = a, err
		}
		closed = closed && errors.Is(err, syscall.ECONNREFUSED)
	}
	if !runs && closed {
		return managersAnswer{SquidAnswer: spool.SquidAnswer{State: spool.Down}}, nil
	}
	return answer, failure
}

// runs reports whether the spool's Squid may be running.
func (w *countWitness) runs() bool {
	// The first process is hidden together with those of other users.
	if w.where.Settings == "" || cache.ProcFile("/proc/1", "comm") == "" {
		return true
	}
	return slices.ContainsFunc(cache.LocalProcessesOf("squid"), func(process string) bool {
		// Debian's service is the package's Squid, whichever settings it has been given.
		isService := strings.Contains(cache.ProcFile(process, "cgroup"), "/system.slice/squid.service\n")
		return cache.Submatch(squidCommand, cache.ProcFile(process, "cmdline")) == w.where.Settings || isService && w.where.Settings == Settings
	}) || len(cache.StartedFrom("squid", w.where.Settings, settingsOf)) > 0
}

func changedSince(lines []squidLine, t time.Time) bool {
	return slices.ContainsFunc(lines, func(l squidLine) bool {
		info, err := os.Stat(l.file)
		return err != nil || info.ModTime().After(t)
	})
}
