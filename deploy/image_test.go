//go:build e2e

package deploy

import (
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

func TestTheImageRunsItsProgramAsAUserWhoOwnsTheVolume(t *testing.T) {
	t.Parallel()
	launchtest.Need(t, "umoci")
	dir := t.TempDir()
	if err := os.WriteFile(dir+"/program", []byte("the program"), 0o600); err != nil {
		t.Fatal(err)
	}
	build := exec.Command("sh", "-ec", `package/image "$0/program" "$0/program" amd64 treetop "$0/image.tar"
		cd "$0" && mkdir image && tar -C image -xf image.tar && umoci unpack --rootless --image image:treetop bundle
		for blob in image/blobs/sha256/*; do tar --numeric-owner -tvzf "$blob" 2>/dev/null || true; done`, dir)
	build.Stderr = t.Output()
	files, err := build.Output()
	if err != nil {
		t.Fatal(err)
	}
	var config struct {
		Process struct{ Args []string }
		Mounts  []struct{ Destination string }
	}
	if err := json.Unmarshal([]byte(read(t, dir+"/bundle/config.json")), &config); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(config.Process.Args, []string{"/treetop"}) || !slices.Contains(config.Mounts, struct{ Destination string }{"/data"}) {
		t.Errorf("a container would have %+v", config)
	}
	if read(t, dir+"/bundle/rootfs/treetop") != "the program" ||
		!strings.Contains(string(files), "-rwxr-xr-x 0/0") || !strings.Contains(string(files), "drwxr-xr-x 65532/65532") {
		t.Errorf("the image has:\n%s", files)
	}
}
