// Package setup gives a packaged cache a spool, and takes it away again. What differs between caches
// is in the packages under cache, which caches.go lists.
//
// Every step can be repeated, so a command that was cut short is finished by running it again.
// A cache is reloaded only with settings that it has accepted, and is never restarted.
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

	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/spool"
	"github.com/fernway/treetop/internal/sys/durable"
)

// A Machine is one on which spools are set up.
type Machine cache.Machine

// A site is one cache on one machine.
type site struct {
	cache.Machine
	cache.Cache
	name string
	// units are those that the spool needs. The shipper is last.
	units []string
}

func (m Machine) site(name string) (site, error) {
	s := site{Machine: cache.Machine(m), name: name}
	i := slices.Index(Caches, name)
	if i < 0 {
		return s, fmt.Errorf("the package has settings for %s, and not for %q", strings.Join(Caches, ", "), name)
	}
	s.Cache = caches[i].open(s.Machine, s.followedLog())
	s.units = append(s.Units(), "treetop-spool@"+name, "treetop-ship@"+name)
	return s, nil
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
		err = inTurn(ctx, s.makeSpool, s.Install, func(ctx context.Context) error { return s.takeUp(ctx, "") }, s.noteOldWorkers)
	}
	if err == nil {
		err = s.setOn(true)
	}
	if err == nil {
		err = s.Systemctl(ctx, "daemon-reload")
	}
	if err != nil {
		return err
	}
	err = s.Confirm(ctx)
	return errors.Join(s.Start(ctx, s.units...), err)
}

// SetPersonal says whether a cache is to write clients and agents to its spool, from the next Setup on.
func (m Machine) SetPersonal(name string, on bool) error {
	if on {
		return cache.WriteFile(cache.Machine(m).Spool(name)+spool.PersonalSuffix, "")
	}
	return cache.RemoveFile(cache.Machine(m).Spool(name) + spool.PersonalSuffix)
}

// setOn notes in the spool whether it is in the cache's settings.
func (s site) setOn(on bool) error {
	if err := spool.SetOff(s.Spool(s.name), !on); err != nil {
		return err
	}
	return s.Settle(on)
}

// lock waits for any other set-up or removal of the cache's spool to end.
func (s site) lock(ctx context.Context) (unlock func(), _ error) {
	file, err := os.OpenFile(s.Root+"/run/treetop-setup-"+s.name+".lock", os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return func() {}, nil // whoever may not write there fails at the first step, with better advice
	}
	for first := true; errors.Is(durable.TryLock(file), durable.ErrLocked); first = false {
		if first {
			s.Note("Waiting for another 'treetop spool' command to finish with %s.", s.name)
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
	if err := s.Systemctl(ctx, "stop", keeper); err != nil {
		return err
	}
	// A second reload would close the new log, which a move takes for somebody else's doing.
	if open, _ := s.HasOpened(); open && moved != "" && s.stage() >= reloaded {
		return nil
	}
	var old []string // workers that have the spool from an earlier set-up
	if moved == "" && s.Runs() && s.Systemctl(ctx, "is-active", s.name) == nil {
		old = s.Workers()
	}
	if err := errors.Join(s.checkCut(ctx, moved), s.Reload(ctx)); err != nil {
		return err
	}
	// A cache that is stopped opens the spool as it starts. One that systemd did not start has had no reload.
	writesMoved, _ := spool.HasWriter(moved)
	if writesMoved || s.Systemctl(ctx, "is-active", s.name) == nil || s.Runs() {
		err = s.awaitOpened(ctx, old)
	}
	if err != nil || moved == "" {
		return err
	}
	return s.reach(reloaded)
}

func (s site) noteOldWorkers(context.Context) error {
	found, err := spool.NoteOldWorkers(s.Spool(s.name))
	if found {
		s.Note("Requests that began before the reload are not counted, so the time until their workers end is a gap.")
	}
	return err
}

// awaitOpened also waits for a new worker, if there are old ones.
func (s site) awaitOpened(ctx context.Context, old []string) error {
	isNew := func(worker string) bool { return !slices.Contains(old, worker) }
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		if len(old) > 0 && !slices.ContainsFunc(s.Workers(), isNew) {
			continue
		} else if open, err := s.HasOpened(); open || err != nil {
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
	return cache.Machine(m).Start(ctx, "treetop-ship@"+name)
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
	path := s.Spool(s.name)
	err := spool.MakeSquidsFolder(path)
	path = spool.Locate(path)
	if err == nil {
		err = cache.WriteFile(s.tmpfile(), fmt.Sprintf("f %s 0660 %s treetop-spool\n", path, s.SpoolOwner()))
	}
	if err == nil {
		_, err = s.Exec(ctx, "systemd-tmpfiles", "--create", s.tmpfile())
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
	if err != nil || !cache.Exists(s.tmpfile()) {
		return err
	}
	unlock, err := s.lock(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	// Nothing would free the spool, so no failure may keep the cache's settings from being changed.
	err = errors.Join(s.Uninstall(ctx), s.Reload(ctx))
	if s.followedLog() != "" {
		s.units = []string{"treetop-spool@" + name}
	}
	err = errors.Join(err, s.Stop(ctx, s.units...), s.setOn(false), m.SetPersonal(name, false))
	if err != nil {
		return err
	}
	return cache.RemoveFile(s.tmpfile())
}
