package cachetest

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// nginxSource is where Debian's nginx-dev has nginx's headers.
const nginxSource = "/usr/share/nginx/src"

// building has a mutex for each path of a build.
var building sync.Map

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

	lock, _ := building.LoadOrStore(path, new(sync.Mutex))
	lock.(*sync.Mutex).Lock()
	defer lock.(*sync.Mutex).Unlock()
	if _, err := os.Stat(path); err == nil {
		return path
	}
	fresh := fmt.Sprint(path, ".", os.Getpid()) // another package's tests may be building it too
	build := exec.Command(folder+"/build", fresh, source)
	build.Env = append(os.Environ(), "CFLAGS="+strings.Join(cflags, " "))
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building the module for nginx: %v\n%s", err, output)
	} else if err := os.Rename(fresh, path); err != nil {
		t.Fatal(err)
	}
	return path
}
