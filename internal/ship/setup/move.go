package setup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/spool"
	"github.com/fernway/treetop/internal/sys/durable"
	"github.com/fernway/treetop/internal/sys/uptime"
)

// A cache with a spool writes each request twice: there, and to its own log. A shipper that moves
// from one to the other needs a cut that both agree on. So the log is renamed just before the
// reload that brings in the spool. What runs with the old settings then writes only to the renamed
// file, and all else to the spool. The shipper finishes that file, and never reads the log again.
//
// Somebody else's reload can pair the old file with the spool, or the new file with no spool. So the
// move is a gap unless checkCut finds, just before its own reload, that the cache has opened neither
// the spool nor the new file, and is not on its way to. handOver watches from then on.

var (
	logSetting = regexp.MustCompile(`(?m)^[ \t]*(?:Environment=)?LOG=["']?([^"'\n]+)`)
	// followerSetting matches the settings that describe a followed log.
	followerSetting = regexp.MustCompile(`(?m)^[ \t]*(LOG|TREETOP_(FORMAT|PATTERN|ROTATED|FROM_END))=`)
)

// followFile is the drop-in by which an upgraded shipper goes on following. postinst writes it.
func (s site) followFile() string {
	return s.Root + "/etc/systemd/system/treetop-ship@" + s.name + ".service.d/follow.conf"
}

func (s site) settingsFile() string { return s.Root + "/etc/treetop/ship-" + s.name + ".env" }

// followedLog returns the log that the shipper follows, or "" if it reads the spool.
func (s site) followedLog() (log string) {
	for _, path := range []string{s.followFile(), s.settingsFile()} {
		text, _ := os.ReadFile(path) // either may be missing
		for _, match := range logSetting.FindAllSubmatch(text, -1) {
			log = string(match[1])
		}
	}
	if spool.Is(log) {
		return ""
	}
	return log
}

func (s site) move(ctx context.Context, log string) error {
	moved, path := log+spool.MovedSuffix, s.Spool(s.name)
	// An unfinished move has a spool that no shipper has read. So this file is that of a finished one.
	if state, err := spool.Look(path); err == nil && state.Taken && s.stage() == 0 && cache.Exists(moved) {
		if err := os.Rename(moved, moved+".earlier"); err != nil {
			return err
		}
	}
	if !cache.Exists(moved) {
		if err := s.cut(ctx, log); err != nil {
			return err
		}
	} else if err := s.resume(ctx, log); err != nil {
		return err
	}
	if err := s.handOver(ctx, log); err != nil {
		return err
	}
	if err := s.AfterCut(moved); err != nil {
		return err
	}
	if state, _ := spool.Look(path); state.Overlaps { // the shipper reports a spool that it cannot read
		time.Sleep(time.Second) // it skips the spool's lines up to the end of the old log's last second
	}
	if err := s.stopFollowing(log); err != nil {
		return err
	}
	s.Note("The shipper finishes %s, and goes on in %s. Delete the first once it has caught up.", moved, path)
	return cache.RemoveFile(s.stageFile())
}

// handOver reloads the cache, and waits for it to close the renamed file. What still has the old
// settings must not open the new log meanwhile. If it did, it either holds that or has closed it.
func (s site) handOver(ctx context.Context, log string) error {
	moved := log + spool.MovedSuffix
	if s.stage() == closed {
		return s.takeUp(ctx, moved)
	}
	var strays bool
	reopened, err := cache.IsClosedDuring(log, func() error {
		if err := s.takeUp(ctx, moved); err != nil {
			return err
		}
		err := s.awaitClosed(ctx, moved)
		strays = s.WritesOnly(log)
		return err
	})
	if err == nil && (reopened || strays) {
		err = s.recordGap(spool.MoveUnproven)
	}
	if err != nil {
		return err
	}
	return s.reach(closed)
}

// stopFollowing changes the shipper's settings. Until its last step, followedLog stays the same.
func (s site) stopFollowing(log string) error {
	old, err := os.ReadFile(s.settingsFile())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	text := fmt.Sprintf("TREETOP_MOVED_FROM=%s\n%s", log, old)
	if err := cache.WriteFile(s.settingsFile(), text); err != nil {
		return err
	}
	if err := cache.RemoveFile(s.followFile()); err != nil {
		return err
	}
	return cache.WriteFile(s.settingsFile(), followerSetting.ReplaceAllString(text, "#$0"))
}

// cut installs the settings and renames the log.
func (s site) cut(ctx context.Context, log string) error {
	info, err := os.Lstat(log)
	if err != nil || !info.Mode().IsRegular() {
		return fmt.Errorf("the shipper follows %s, which is not a file that can be renamed", log)
	}
	if err := inTurn(ctx, s.undoEarlierTry, s.awaitReloaded, s.makeSpool); err != nil {
		return err
	}
	if err := cache.RemoveFile(s.stageFile()); err != nil {
		return err
	}
	overlapped, err := s.BeginsReloadDuring(log, func() error { return s.rename(ctx, log, info) })
	if err != nil || overlapped {
		return err
	}
	return s.reach(renamed)
}

func (s site) rename(ctx context.Context, log string, info fs.FileInfo) error {
	if err := s.Install(ctx); err != nil {
		return err
	}
	if err := s.BeforeCut(log); err != nil {
		return errors.Join(err, s.Uninstall(ctx))
	}
	// The cache may take hours to close its log, which is longer than one reserve lasts.
	if err := s.Start(ctx, "treetop-spool@"+s.name); err != nil {
		return err
	}
	// Not even a reboot may start it before the move is done, or it would follow the new log too.
	if err := s.Stop(ctx, "treetop-ship@"+s.name); err != nil {
		return err
	}
	if err := os.Rename(log, log+spool.MovedSuffix); err != nil {
		return err
	}
	// The cache would make a new log by itself, but one that anybody can read.
	fresh, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	return errors.Join(fresh.Chown(int(owner.Uid), int(owner.Gid)), fresh.Chmod(info.Mode().Perm()),
		fresh.Close(), durable.Sync(filepath.Dir(log)))
}

// awaitReloaded gives a reload that is under way some time to end. checkCut notices if it has not.
func (s site) awaitReloaded(ctx context.Context) error {
	for end := time.Now().Add(30 * time.Second); ctx.Err() == nil && time.Now().Before(end) && s.IsReloading(ctx, s.followedLog()); {
		time.Sleep(50 * time.Millisecond)
	}
	return ctx.Err()
}

// checkCut records a loss unless the cache still writes as it did before the move. The keeper must be stopped.
func (s site) checkCut(ctx context.Context, moved string) error {
	if moved == "" || s.stage() >= reloaded {
		return nil
	}
	// This comes first, since a reload that has ended by now has left its files open.
	reloading := s.IsReloading(ctx, moved)
	path, log := s.Spool(s.name), strings.TrimSuffix(moved, spool.MovedSuffix)
	state, err := spool.Look(path)
	if err == nil && s.stage() == renamed && !reloading && len(state.Last) == 0 && isUnopened(path) {
		if isUnopened(log) && cache.IsEmpty(log) {
			return nil
		}
		return s.recordGap(spool.MoveUnproven)
	}
	return s.recordGap(spool.MoveOverlapped)
}

// recordGap notes that the cache may have written to both the renamed file and the spool, or to neither.
func (s site) recordGap(cause spool.Cause) error {
	if state, err := spool.Look(s.Spool(s.name)); err != nil || state.HasLogger { // a logger reads every request from Varnish
		return err
	}
	s.Note("The move is a gap, since %s may have been reloaded or have reopened its log in the middle of it.", s.name)
	return spool.RecordLoss(s.Spool(s.name), cause)
}

func isUnopened(path string) bool {
	open, err := spool.HasWriter(path)
	return !open && err == nil
}

// undoEarlierTry deletes the spool of a move that stopped before the renaming. The cache may have
// been reloaded since, and the shipper counts the same requests from the log.
func (s site) undoEarlierTry(ctx context.Context) error {
	path := spool.Locate(s.Spool(s.name))
	if !cache.Exists(path) {
		return nil
	}
	if err := errors.Join(s.Stop(ctx, s.units[:len(s.units)-1]...), inTurn(ctx, s.Uninstall, s.awaitReloaded)); err != nil {
		return err
	}
	// Only the spool's closing shows that a reload has begun, so a needless one could come at any time later.
	open, err := spool.HasWriter(path)
	if open {
		err = s.Reload(ctx)
	}
	if err != nil {
		return err
	}
	if err := s.awaitClosed(ctx, path); err != nil {
		return err
	}
	return cache.RemoveFile(path)
}

// resume goes on with a move that stopped after the renaming. If the cache has since closed the
// renamed file, it may have done so only to open its log again, with no spool.
func (s site) resume(ctx context.Context, log string) error {
	allButKeeper := slices.DeleteFunc(slices.Clone(s.units), func(unit string) bool { return unit == "treetop-spool@"+s.name })
	if err := errors.Join(s.Stop(ctx, allButKeeper...), inTurn(ctx, s.makeSpool, s.Install)); err != nil {
		return err
	}
	unmoved, err := spool.HasWriter(log + spool.MovedSuffix)
	if err != nil || unmoved || s.stage() == closed {
		return err
	}
	return s.recordGap(spool.MoveUnproven)
}

// A stage is the last step of an unfinished move that was seen to its end.
type stage int

const (
	renamed  stage = iota + 1 // and no reload was seen to begin
	reloaded                  // the cache has the new settings
	closed                    // the renamed file is whole, or a gap is recorded
)

func (s site) stageFile() string { return s.Spool(s.name) + ".stage" }

func (s site) stage() stage {
	text, _ := os.ReadFile(s.stageFile()) // without it, no step counts as done
	n, _ := strconv.Atoi(string(text))
	return stage(n)
}

func (s site) reach(next stage) error {
	return cache.WriteFile(s.stageFile(), fmt.Sprint(max(next, s.stage())))
}

func (s site) awaitClosed(ctx context.Context, path string) error {
	const every = 50 * time.Millisecond
	for waited := time.Duration(0); ; waited += every {
		if open, err := spool.HasWriter(path); err != nil || !open {
			return err
		}
		if waited == 5*time.Second {
			s.Note("Waiting for %s to finish its older requests, and close %s. If it does so while this is stopped, the move is a gap.", s.name, path)
		}
		if !uptime.Sleep(ctx, every) {
			return fmt.Errorf("%s still has %s open, so the move is not finished: run this again", s.name, path)
		}
	}
}
