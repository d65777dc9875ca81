package varnish

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/ship/spool"
)

func TestOnlyAStartThatMayHaveServedUnseenIsALoss(t *testing.T) {
	// A "look" is the logger's, and finds no ring. At "compile" a VCL appears in its folder, at "idle"
	// a manager, and at "serve" a worker whose log has an unknown name. At "read" it has had the ring.
	for story, want := range map[string]int{
		"start look":                                        0,
		"start look wait look":                              1,
		"start look wait look wait look":                    2,
		"start compile look wait look":                      0,
		"start compile look stop look":                      0,
		"start compile look stop look start stop look":      1,
		"start compile look serve look stop look":           1,
		"start compile look wait stop start look":           0,
		"start compile look wait stop start look wait look": 1,
		"start idle look wait look":                         0,
		"start compile look hang look":                      1,
		"compile start look wait look":                      1,
		"compile start look stop look":                      1,
		"serve look wait look":                              1,
		"start compile serve look wait look":                1,
		"start read stop look":                              0,
		"start read look wait look":                         1,
		"start read boot look wait look":                    0,
		"start read start stop look":                        1,
		"start fail look wait look":                         0,
		"start stop look look":                              1,
		"start start compile look wait look":                1,
		"start stop start fail look wait look":              1,
	} {
		synctest.Test(t, func(t *testing.T) {
			var said strings.Builder
			config := Config{Spool: filepath.Join(t.TempDir(), "varnish.spool"), Name: t.TempDir(), Logger: slog.New(slog.NewTextHandler(&said, nil))}
			err := offline(config, func(c *copier) (err error) {
				c.runs, err = countRuns(c.workdirs())
				defer c.runs.close()
				for step := range strings.FieldsSeq(story) {
					switch step {
					case "start":
						err = errors.Join(err, NoteStart(c.Spool))
					case "stop", "fail":
						err = errors.Join(err, NoteEnd(c.Spool, step == "stop"))
					case "compile":
						folder := filepath.Join(c.Name, "vcl_boot.1")
						err = errors.Join(err, os.MkdirAll(folder, 0o700), os.Chtimes(folder, time.Now(), time.Now()))
						time.Sleep(time.Second)
					case "hang":
						time.Sleep(compilePatience)
					case "idle":
						nameOwner(t, filepath.Join(c.Name, managerFolder), os.Getpid())
					case "serve":
						nameOwner(t, filepath.Join(c.Name, ringFolder), os.Getpid())
					case "read":
						starts, _ := notedStarts(c.Spool)
						for name := range starts {
							err = errors.Join(err, unix.Lsetxattr(c.Spool, readNote, []byte(name+" "+c.boot), 0))
						}
					case "boot":
						c.boot = "later"
					case "wait":
						time.Sleep(startPatience + time.Second)
					case "look":
						err = errors.Join(err, c.settleStarts())
					}
				}
				return err
			})
			if got := strings.Count(said.String(), spool.RunUnlogged.String()); err != nil || got != want {
				t.Errorf("%s gives %d losses (%v)", story, got, err)
			}
		})
	}
}

func TestOnlyAnExitBeforeAnyWorkerTakesAStartBack(t *testing.T) {
	for end, served := range map[[3]string]bool{
		{"exit-code", "exited", "2"}: false, {"exit-code", "exited", "203"}: false, {"exit-code"}: false,
		{"success", "killed", "TERM"}: true, {"exit-code", "exited", "137"}: true, {"exit-code", "exited", "143"}: true, // of a wrapper
		{"success", "exited", "0"}: true, {"exit-code", "exited", "64"}: true, {"signal", "killed", "KILL"}: true, {"core-dump", "dumped", "ABRT"}: true, {}: true,
	} {
		given := map[string]string{"SERVICE_RESULT": end[0], "EXIT_CODE": end[1], "EXIT_STATUS": end[2]}
		if MayHaveServed(func(name string) string { return given[name] }) != served {
			t.Errorf("%v may have served: %t", end, !served)
		}
	}
}
