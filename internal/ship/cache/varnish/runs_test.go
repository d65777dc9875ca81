package varnish

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/ship/spool"
)

func TestRunCounterMissesOnlyRunsWhoseRingWasNeverOpened(t *testing.T) {
	// A "look" finds no ring, and an "open" finds one. The counter watches from the first of those.
	for history, missed := range map[string]bool{
		"look start open stop look start open":       false,
		"look start look look open stop start open":  false,
		"start open stop start open stop look":       false,
		"start look stop start open":                 false,
		"start open open reload stop start open":     false,
		"look start stop look":                       true,
		"look start look stop look":                  true,
		"look start stop start look":                 true,
		"look start look stop start open":            true,
		"start open stop start stop start open":      true,
		"start open open stop start stop start open": true,
	} {
		dir := t.TempDir()
		c, err := countRuns([]string{filepath.Join(dir, "absent"), dir})
		for step := range strings.FieldsSeq(history) {
			switch step {
			case "start":
				err = errors.Join(err, os.Mkdir(filepath.Join(dir, ringFolder), 0o700))
			case "stop":
				err = errors.Join(err, os.Remove(filepath.Join(dir, ringFolder)))
			case "reload":
				err = errors.Join(err, os.Mkdir(filepath.Join(dir, "vcl_reload"), 0o700))
			default:
				c.looked(step == "open")
			}
		}
		c.close()
		if err != nil || c.missed != missed {
			t.Errorf("%s: missed is %v, with the error %v", history, c.missed, err)
		}
	}
}

func TestALoggerWithNoInotifyDoubtsEachPauseBetweenRuns(t *testing.T) {
	for _, hasInotify := range []bool{true, false} {
		var said strings.Builder
		config := Config{Spool: filepath.Join(t.TempDir(), "varnish.spool"), Name: t.TempDir(), Logger: slog.New(slog.NewTextHandler(&said, nil))}
		_, err := (&spool.Keeper{Path: config.Spool}).Keep()
		err = errors.Join(err, offline(config, func(c *copier) (err error) {
			if hasInotify {
				c.runs, err = countRuns(c.workdirs())
				defer c.runs.close()
			}
			err = errors.Join(err, c.loadNote())
			c.watched = time.Now().Add(-2 * shortestRun)
			return errors.Join(err, c.attach())
		}))
		if err != nil || strings.Contains(said.String(), "may be missing") == hasInotify {
			t.Errorf("with inotify %v, it said %q (%v)", hasInotify, &said, err)
		}
	}
}
