package spool

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A worker of nginx that has requests under way keeps the Unix time in a slot of the file SPOOL.busy, and locks
// the byte with that slot's number. deploy/nginx-module/busy.c writes the file.
const busySuffix, busySlots, busySlotBytes = ".busy", 1024, 8

// ReportKilled writes a cutoff line for each worker that was killed with requests under way. It does
// so only while no worker runs, since any that does reports the others.
func (l NginxLocks) ReportKilled() error {
	if l.AreHeld() {
		return nil
	}
	busy, err := os.OpenFile(l.file.path+busySuffix, os.O_RDWR|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer busy.Close() // which ends its locks
	times := make([]byte, busySlots*busySlotBytes)
	n, _ := busy.ReadAt(times, 0) // the file ends after the last slot that was used
	for slot := range int64(n / busySlotBytes) {
		at := slot * busySlotBytes
		noted := times[at : at+busySlotBytes]
		if binary.NativeEndian.Uint64(noted) == 0 {
			continue
		} else if got, err := tryLock(busy, slot, unix.F_WRLCK); err != nil {
			return err
		} else if !got {
			continue
		}
		// A new worker may have reported the slot before the lock was taken.
		if _, err := busy.ReadAt(noted, at); err != nil {
			return err
		}
		if seconds := int64(binary.NativeEndian.Uint64(noted)); seconds != 0 {
			if err := l.file.appendCutOff(time.Unix(seconds, 0)); err != nil {
				return err
			} else if _, err := busy.WriteAt(make([]byte, busySlotBytes), at); err != nil {
				return err
			}
		}
	}
	return nil
}
