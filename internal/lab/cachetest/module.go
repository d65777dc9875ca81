package cachetest

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/sys/durable"
)

// nginxSource is where Debian's nginx-dev has nginx's headers.
const nginxSource = "/usr/share/nginx/src"

// NginxModule returns the path of Treetop's module for the installed nginx, built with some more
// flags for the compiler. Any user may read it. Builds are kept by the hash of their inputs, so
// all packages' tests share one. For another nginx than Debian's, TREETOP_TEST_NGINX_SOURCE names its source.
func NginxModule(t testing.TB, cflags ...string) string {
	t.Helper()
	launchtest.Need(t, "nginx")
	launchtest.Need(t, "cc")
	source := os.Getenv("TREETOP_TEST_NGINX_SOURCE")
	if source == "" {
		source = nginxSource
	}
	_, self, _, _ := runtime.Caller(0)
	folder := filepath.Join(filepath.Dir(self), "../../../deploy/nginx-module")
	inputs, _ := filepath.Glob(folder + "/*") // the pattern is well formed
	hash := sha256.New()
	fmt.Fprint(hash, cflags, os.Getuid())
	for _, path := range append(inputs, source+"/src/core/nginx.h") {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatalf("the module for nginx cannot be built (scripts/install-test-packages installs nginx-dev): %v", err)
		}
		hash.Write(text)
	}
	path := filepath.Join(os.TempDir(), fmt.Sprintf("treetop-nginx-module-%.8x.so", hash.Sum(nil)))

	// Other tests, in other processes too, wait for the one that builds it.
	lock, err := os.OpenFile(path+".lock", os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	if err := durable.Lock(lock); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(path); err == nil {
		return path
	}
	fresh := path + durable.TemporarySuffix
	build := exec.Command(folder+"/build", fresh, source)
	build.Env = append(os.Environ(), "CFLAGS="+strings.Join(cflags, " "))
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building the module for nginx: %v\n%s", err, output)
	} else if err := os.Rename(fresh, path); err != nil {
		t.Fatal(err)
	}
	return path
}
