package varnish

import (
	"bytes"
	"errors"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/spool"
)

// lastID matches the end of a line of the format that shippers followed. A client cannot
// write a bare quote.
var lastID = regexp.MustCompile(`" id=(\d+) (as_sent )?host="[^\n]*\n$`)

// BeforeCut notes where the logger starts if the renamed file ends with no later request.
func (v varnishd) BeforeCut(log string) error {
	err := errors.Join(StartNow(v.logger()), cache.WriteFile(v.Spool("varnish")+spool.SparedSuffix, v.loggersOf(log)))
	time.Sleep(time.Second) // the old varnishncsa reads up to that place within 10 ms
	for end := time.Now().Add(10 * time.Second); err == nil && cache.IsEmpty(log) && !cache.AreIdle(v.loggersOf(log)); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			return errors.New("varnishncsa is paused or is not keeping up: run this again once it has caught up")
		}
	}
	return err
}

// AfterCut has the logger start after the renamed file's last request.
func (v varnishd) AfterCut(moved string) error {
	if state, err := spool.Look(v.Spool("varnish")); err == nil && len(state.Last) > 0 {
		v.Note("The move is a gap, since treetop-varnishncsa was started in the middle of it.")
		return spool.RecordLoss(v.Spool("varnish"), spool.MoveOverlapped)
	}
	before, err := os.ReadFile(v.Spool("varnish") + spool.SparedSuffix) // an earlier release kept none
	if err == nil && string(before) != v.loggersOf(strings.TrimSuffix(moved, spool.MovedSuffix)) {
		v.Note("The move is a gap, since Varnish or varnishncsa has restarted in the middle of it.")
		if err := spool.RecordLoss(v.Spool("varnish"), spool.MoveUnproven); err != nil {
			return err
		}
	}
	file, err := os.Open(moved)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	end := make([]byte, min(info.Size(), 256<<10))
	if _, err := file.ReadAt(end, info.Size()-int64(len(end))); err != nil {
		return err
	}
	line := end[bytes.LastIndexByte(end[:len(end)-1], '\n')+1:]
	id, err := strconv.ParseUint(cache.Submatch(lastID, string(line)), 10, 64)
	if err != nil {
		return errors.Join(StartNow(v.logger()), spool.RecordLoss(v.Spool("varnish"), spool.LoggerLostPlace))
	}
	return StartAfter(v.logger(), id, info.ModTime())
}
