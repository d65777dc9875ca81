package store

import (
	"fmt"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestNoPauseLongOutlastsADisksFault(t *testing.T) {
	noInode, noBlock := &fs.PathError{Op: "open", Err: syscall.ENOSPC}, &fs.PathError{Op: "write", Err: syscall.ENOSPC}
	for _, faults := range [][]error{{errNoRoom, noBlock}, {noBlock}, {noInode}, {noBlock, noInode}, {syscall.EIO}, {syscall.EDQUOT}} {
		synctest.Test(t, func(t *testing.T) {
			disk := newSmallFS()
			disk.tellsRoom = true
			disk.mostBytes.Store(1 << 30)
			opts := testOptions(disk, newClock())
			opts.limits = defaultLimits
			s := mustOpen(t, opts)
			began := time.Now()
			var done atomic.Bool
			go s.retrying(nil, "work", func() (bool, error) {
				if i := int(time.Since(began) / time.Hour); i < len(faults) {
					return false, fmt.Errorf("working: %w", faults[i])
				}
				done.Store(true)
				return false, nil
			})
			time.Sleep(time.Duration(len(faults)) * time.Hour)
			if faults[len(faults)-1] == error(noBlock) {
				disk.mostBytes.Store(2 << 30)
			}
			time.Sleep(9 * time.Second)
			if !done.Load() {
				t.Errorf("it has not recovered from %v", faults)
			}
		})
	}
}

func TestACheckpointIsWrittenOnceThereAreInodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, disk := newClock(), newSmallFS()
		disk.tellsRoom = true
		opts := testOptions(disk, c)
		opts.limits = defaultLimits
		s := mustOpen(t, opts)
		mustSend(t, s, "", 0, one("/a", 1))
		disk.mostFiles.Store(disk.files())
		s.askForCheckpoint()
		time.Sleep(time.Hour)
		wantError(t, s.Health().DiskError, syscall.ENOSPC)
		disk.mostFiles.Store(1000)
		time.Sleep(2 * time.Second)
		wantError(t, s.Health().DiskError, nil)
	})
}
