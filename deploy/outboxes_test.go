package deploy

import (
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func TestAnUpgradeNamesTheOutboxesBeforeItRestartsTheirShippers(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	root := t.TempDir()
	noting := &fstest.MapFile{Mode: 0o700, Data: []byte("#!/bin/sh\necho \"$@\" >>" + root + "/asked\n")}
	if err := os.CopyFS(root, fstest.MapFS{"bin/treetop": noting, "bin/systemctl": noting, "run/systemd/system/a": {}}); err != nil {
		t.Fatal(err)
	}
	asked := read(t, runPostinst(t, root)+"/asked")
	if before, _, _ := strings.Cut(asked, "try-restart"); !strings.Contains(before, "name-outboxes") {
		t.Errorf("it ran:\n%s", asked)
	}
}
