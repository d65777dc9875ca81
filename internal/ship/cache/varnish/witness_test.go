package varnish

import (
	"errors"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/fernway/treetop/internal/ship/spool"
)

func TestAKeeperRecordsOnlyTheRunsThatNoLoggerMet(t *testing.T) {
	for story, lost := range map[string]bool{
		"start stop":                    true,
		"start stop start logger":       true,
		"start logger stop start":       false,
		"logger start stop leave":       false,
		"logger start stop leave start": false,
	} {
		synctest.Test(t, func(t *testing.T) {
			c := Config{Spool: t.TempDir() + "/varnish.spool", Name: t.TempDir()}
			w := runWitness{spool: c.Spool}
			var logger *spool.Logger
			for step := range strings.FieldsSeq("logger leave " + story) {
				var err error
				switch step {
				case "start":
					err = os.Mkdir(c.Name+"/"+ringFolder, 0o700)
				case "stop":
					err = os.Remove(c.Name + "/" + ringFolder)
				case "leave":
					err = errors.Join(logger.Save(spool.LoggerNote{Ended: true}), logger.Close())
				case "logger":
					logger, err = spool.OpenLogger(c.Spool)
					c.noteWorkdirs()
				}
				if err != nil {
					t.Fatal(err)
				}
				w.look()
			}
			w.runs.close()
			logger.Close()
			if header, err := os.ReadFile(c.Spool); err != nil || strings.Contains(string(header), `"cause":"absent"`) != lost {
				t.Errorf("%s gives %.200s (%v)", story, header, err)
			}
		})
	}
}
