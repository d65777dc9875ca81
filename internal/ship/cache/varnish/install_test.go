package varnish

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/ship/cache"
)

func TestASitesCommandOverrulesOursAndKeepsTheParameters(t *testing.T) {
	t.Parallel()
	packaged, err := os.ReadFile("../../../../deploy/caches/varnish.conf")
	command := commandIn(string(packaged))
	var ran []string
	v := varnishd{Machine: cache.Machine{Root: t.TempDir(), Run: func(_ context.Context, words ...string) (string, error) {
		ran = append(ran, strings.Join(words, " "))
		return "argv[]=" + command + " ;", nil
	}}}
	dir := filepath.Dir(v.dropIn())
	err = errors.Join(err, cache.WriteFile(v.Root+"/usr/share/treetop/spool/varnish.conf", string(packaged)), cache.WriteFile(dir+"/treetop.conf", string(packaged)), v.Install(t.Context()))
	if files, _ := os.ReadDir(dir); err != nil || len(files) != 1 || files[0].Name() > "override.conf" {
		t.Fatalf("the set-up left %v (%v)", files, err)
	}
	command, ran = "varnishd -a :80 -p workspace_client=1m -p vsl_mask=+Hash", nil
	err = Tune(t.Context(), v.Machine)
	if err != nil || !slices.Contains(ran, "varnishadm param.set vsl_mask +Debug") || strings.Contains(strings.Join(ran, ""), "workspace_client") {
		t.Errorf("a start ran %q (%v)", ran, err)
	}
	err = v.Uninstall(t.Context())
	if files, _ := os.ReadDir(dir); err != nil || len(files) > 0 {
		t.Errorf("the removal left %v (%v)", files, err)
	}
}

func TestASetUpKeepsTheDistributionsCommand(t *testing.T) {
	t.Parallel()
	const debian13 = "/usr/sbin/varnishd -F -a :6081 -T localhost:6082 -f /etc/varnish/default.vcl -S /etc/varnish/secret -p feature=+http2 -s malloc,256m"
	packaged, err := os.ReadFile("../../../../deploy/caches/varnish.conf")
	command := debian13
	v := varnishd{Machine: cache.Machine{Root: t.TempDir(), Run: func(context.Context, ...string) (string, error) { return "argv[]=" + command + " ;", nil }}}
	err = errors.Join(err, cache.WriteFile(v.Root+"/usr/share/treetop/spool/varnish.conf", string(packaged)),
		cache.WriteFile(v.Root+"/lib/systemd/system/varnish.service", "[Service]\nExecStart="+strings.ReplaceAll(debian13, " -", " \\\n  -")+"\n"))
	for range 2 {
		err = errors.Join(err, v.Install(t.Context()))
		written, _ := os.ReadFile(v.dropIn())
		command = commandIn(string(written))
		if err != nil || !strings.HasPrefix(command, debian13+" -p ") || strings.Count(command, "+Debug") != 1 {
			t.Fatalf("the command is %q (%v)", command, err)
		}
	}
}
