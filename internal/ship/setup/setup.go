package setup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/ship/spool"
	"github.com/fernway/treetop/internal/sys/durable"
)

// Caches names the caches that the package has settings for.
var Caches = []string{"nginx", "varnish", "squid"}

// A cache is what differs between them.
type cache interface {
	// install has the cache write to the spool from its next reload. If it fails, the cache's
	// settings are as they were.
	install(context.Context) error
	// uninstall undoes that, and leaves settings that need nothing from the package. It is safe in
	// the middle of somebody's reload.
	uninstall(context.Context) error
	// reload also has the cache open its own log again. It starts nothing that was stopped.
	reload(context.Context) error
	// hasOpened reports whether the running cache has taken up the settings that name the spool.
	hasOpened() (bool, error)
	// isReloading reports whether the cache that writes a log is in the middle of a reload.
	isReloading(ctx context.Context, log string) bool
	// beginsReloadDuring runs some steps, and reports any reload begun meanwhile that isReloading could miss.
	beginsReloadDuring(log string, steps func() error) (bool, error)
	// writesOnly reports whether some process of the cache has a log open, and not the spool.
	writesOnly(log string) bool
	// beforeCut and afterCut come on either side of a move's renaming and reload.
	beforeCut(log string) error
	afterCut(moved string) error
}

// A site is one cache on one machine.
type site struct {
	Machine
	cache
	name string
	// user must own the spool. It is "-" for a cache that does not open the spool as itself.
	user string
	// units are those that the spool needs. The shipper is last.
	units []string
}

func (m Machine) site(name string) (site, error) {
	s := site{Machine: m, name: name, user: "-"}
	switch name {
	case "nginx":
		s.cache = nginx{m, s.followedLog()}
	case "squid":
		s.cache, s.user = squid{m, s.followedLog()}, "proxy"
	case "varnish":
		s.cache, s.units = varnishd{m}, []string{"treetop-varnishncsa"}
	default:
		return s, fmt.Errorf("the package has settings for %s, and not for %q", strings.Join(Caches, ", "), name)
	}
	s.units = append(s.units, "treetop-spool@"+name, "treetop-ship@"+name)
	return s, nil
}

func (m Machine) spool(name string) string {
	return m.Root + "/var/spool/treetop/" + name + spool.Suffix
}

// packaged returns one of the package's files of settings.
func (m Machine) packaged(name string) (string, error) {
	text, err := os.ReadFile(m.Root + "/usr/share/treetop/spool/" + name + ".conf")
	return string(text), err
}

// tmpfile has systemd make the spool at each boot, if somebody has deleted it.
func (s site) tmpfile() string { return s.Root + "/etc/tmpfiles.d/treetop-spool-" + s.name + ".conf" }

// Setup gives a cache a spool, and starts its shipper. If that has followed the cache's own log
// until now, Setup moves it over, and each request counts once.
func (m Machine) Setup(ctx context.Context, name string) error {
	s, err := m.site(name)
	if err != nil {
		return err
	}
	unlock, err := s.lock(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if log := s.followedLog(); log != "" {
		err = s.move(ctx, log)
	} else {
		err = inTurn(ctx, s.makeSpool, s.install, func(ctx context.Context) error { return s.takeUp(ctx, "") }, s.noteOldWorkers)
	}
	if err == nil {
		err = s.setOn(true)
	}
	if err == nil {
		err = s.systemctl(ctx, "daemon-reload")
	}
	if err != nil {
		return err
	}
	if squid, ok := s.cache.(squid); ok {
		err = squid.beginComparing(ctx)
	}
	return errors.Join(s.Start(ctx, s.units...), err)
}

// SetPersonal says whether a cache is to write clients and agents to its spool, from the next Setup on.
func (m Machine) SetPersonal(name string, on bool) error {
	if on {
		return write(m.spool(name)+spool.PersonalSuffix, "")
	}
	return remove(m.spool(name) + spool.PersonalSuffix)
}

// setOn notes in the spool whether it is in the cache's settings.
func (s site) setOn(on bool) error {
	err := spool.SetOff(s.spool(s.name), !on)
	if n, ok := s.cache.(nginx); ok && err == nil {
		return n.settle(on)
	}
	return err
}

// lock waits for any other set-up or removal of the cache's spool to end.
func (s site) lock(ctx context.Context) (unlock func(), _ error) {
	file, err := os.OpenFile(s.Root+"/run/treetop-setup-"+s.name+".lock", os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return func() {}, nil // whoever may not write there fails at the first step, with better advice
	}
	for first := true; errors.Is(durable.TryLock(file), durable.ErrLocked); first = false {
		if first {
			s.note("Waiting for another 'treetop spool' command to finish with %s.", s.name)
		} else if ctx.Err() != nil {
			return nil, errors.Join(ctx.Err(), file.Close())
		}
		time.Sleep(50 * time.Millisecond)
	}
	return func() { _ = errors.Join(durable.Unlock(file), file.Close()) }, nil
}

// takeUp reloads the cache, and makes sure that it has opened the spool. A reload reports no failure,
// and nginx refuses some settings that pass its test. moved is a move's renamed log, or "".
func (s site) takeUp(ctx context.Context, moved string) (err error) {
	// The keeper would pass for the cache. It must run even after a failure, since a later reload may work.
	keeper := "treetop-spool@" + s.name
	defer func() { err = errors.Join(err, s.Start(context.WithoutCancel(ctx), keeper)) }()
	if err := s.systemctl(ctx, "stop", keeper); err != nil {
		return err
	}
	// A second reload would close the new log, which a move takes for somebody else's doing.
	if open, _ := s.hasOpened(); open && moved != "" && s.stage() >= reloaded {
		return nil
	}
	var old []string // workers that have the spool from an earlier set-up
	if s.name == "nginx" && moved == "" && s.runs() && s.systemctl(ctx, "is-active", s.name) == nil {
		old = nginxWorkers(s.Root + NginxSettings)
	}
	if err := errors.Join(s.checkCut(ctx, moved), s.reload(ctx)); err != nil {
		return err
	}
	// A cache that is stopped opens the spool as it starts. One that systemd did not start has had no reload.
	writesMoved, _ := spool.HasWriter(moved)
	if writesMoved || s.systemctl(ctx, "is-active", s.name) == nil || s.runs() {
		err = s.awaitOpened(ctx, old)
	}
	if err != nil || moved == "" {
		return err
	}
	return s.reach(reloaded)
}

// runs reports whether a process of the cache has Debian's settings, whoever started it.
func (s site) runs() bool {
	settings := map[string]string{"nginx": NginxSettings, "squid": SquidSettings}[s.name]
	return settings != "" && len(startedFrom(s.name, s.Root+settings)) > 0
}

func (s site) noteOldWorkers(context.Context) error {
	found, err := spool.NoteOldWorkers(s.spool(s.name))
	if found {
		s.note("Requests that began before the reload are not counted, so the time until their workers end is a gap.")
	}
	return err
}

// awaitOpened also waits for a new worker of nginx's, if there are old ones.
func (s site) awaitOpened(ctx context.Context, old []string) error {
	isNew := func(worker string) bool { return !slices.Contains(old, worker) }
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		if len(old) > 0 && !slices.ContainsFunc(nginxWorkers(s.Root+NginxSettings), isNew) {
			continue
		} else if open, err := s.hasOpened(); open || err != nil {
			return err
		}
	}
	return fmt.Errorf("%s has not opened the spool with its new settings, so its reload may have failed: see its error log, reload or restart it, and run this again", s.name)
}

// Ship starts a shipper. It sets up a spool for a packaged cache, unless its shipper has been given
// a log to follow.
func (m Machine) Ship(ctx context.Context, name string) error {
	if s, err := m.site(name); err == nil && s.followedLog() == "" {
		return m.Setup(ctx, name)
	}
	return m.Start(ctx, "treetop-ship@"+name)
}

func inTurn(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s site) makeSpool(ctx context.Context) error {
	path := s.spool(s.name)
	err := spool.MakeSquidsFolder(path)
	path = spool.Locate(path)
	if err == nil {
		err = write(s.tmpfile(), fmt.Sprintf("f %s 0660 %s treetop-spool\n", path, s.user))
	}
	if err == nil {
		_, err = s.run(ctx, "systemd-tmpfiles", "--create", s.tmpfile())
	}
	if err != nil {
		return fmt.Errorf("%w: install the package, and run this as root", err)
	}
	if folder, err := os.Open(filepath.Dir(path)); err == nil {
		spool.WriteInPlace(folder) // systemd makes the next spool, and only its owner could ask
		folder.Close()
	}
	_, err = spool.Keep(path, spool.DefaultReserve)
	return err
}

// Remove stops a cache writing to its spool, if it has one, and stops its shipper. The spool stays,
// since it may have unread lines, and reports a loss if it is ever set up again.
func (m Machine) Remove(ctx context.Context, name string) error {
	s, err := m.site(name)
	if err != nil || !exists(s.tmpfile()) {
		return err
	}
	unlock, err := s.lock(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	// Nothing would free the spool, so no failure may keep the cache's settings from being changed.
	err = errors.Join(s.uninstall(ctx), s.reload(ctx))
	if s.followedLog() != "" {
		s.units = []string{"treetop-spool@" + name}
	}
	err = errors.Join(err, s.stop(ctx, s.units...), s.setOn(false), m.SetPersonal(name, false))
	if err != nil {
		return err
	}
	return remove(s.tmpfile())
}

// try writes files of settings, and puts back what was there unless check then passes.
func try(files map[string]string, check func() error) (err error) {
	for path, text := range files {
		old, missing := os.ReadFile(path)
		defer func() {
			if err != nil && missing != nil {
				err = errors.Join(err, remove(path))
			} else if err != nil {
				err = errors.Join(err, write(path, string(old)))
			}
		}()
		if err := write(path, text); err != nil {
			return err
		}
	}
	return check()
}
