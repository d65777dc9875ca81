//go:build e2e

package deploy

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/cachetest"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

const modulePackage = "libnginx-mod-http-treetop"

// dpkg runs the real one on the shop's folder.
func (s *shop) dpkg(args ...string) error {
	cmd := s.command(append([]string{"dpkg", "--root=" + s.root, "--log=/dev/null", "--force-not-root", "--force-script-chrootless", "--force-bad-path"}, args...))
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	// The package names the machine's own spool.
	const named = "/etc/nginx/treetop-module/spool.conf"
	if text, err := os.ReadFile(s.root + named); err == nil && !strings.Contains(string(text), s.root) {
		s.write(named, string(text))
	}
	return nil
}

// emptyPackage returns one that has only a name, a version and what it provides.
func (s *shop) emptyPackage(name, version, provides string) string {
	dir := "/" + name + "_" + version
	s.write(dir+"/DEBIAN/control", fmt.Sprintf("Package: %s\nVersion: %s\nArchitecture: all\nMaintainer: none\nDescription: none\nProvides: %s\n", name, version, provides))
	s.must(s.shell("dpkg-deb --build ." + dir))
	return s.root + dir + ".deb"
}

// buildModulePackage returns the module's package for a release, and the nginx ABI that it depends on.
func buildModulePackage(t *testing.T, release string) (path, abi string) {
	arch, err := exec.Command(launchtest.Need(t, "dpkg"), "--print-architecture").Output()
	out := t.TempDir()
	build := exec.Command("package/nginx-module", strings.TrimSpace(string(arch)), release, out)
	build.Env, build.Stderr = append(os.Environ(), "MODULE="+cachetest.NginxModule(t)), t.Output()
	err = errors.Join(err, build.Run())
	built, _ := filepath.Glob(out + "/*.deb")
	if err != nil || len(built) != 1 {
		t.Fatalf("the build left %v: %v", built, err)
	}
	depends, _ := exec.Command("dpkg-deb", "--field", built[0], "Depends").Output()
	return built[0], regexp.MustCompile(`nginx-abi-[\d.-]+`).FindString(string(depends))
}

func TestNginxStartsAtEachStepOfTheModulesPackage(t *testing.T) {
	t.Parallel()
	first, abi := buildModulePackage(t, "0.2.0-dev")
	second, _ := buildModulePackage(t, "0.2.0")
	version := strings.TrimPrefix(abi, "nginx-abi-")
	s := newShop(t, "nginx")
	s.write("/var/lib/dpkg/status", "")
	s.must(errors.Join(os.Remove(s.root+loadModuleFile), os.MkdirAll(s.root+"/var/lib/dpkg/updates", 0o755)))
	s.must(errors.Join(os.MkdirAll(s.root+"/usr/share/nginx", 0o755), os.Symlink("../../lib/nginx/modules", s.root+"/usr/share/nginx/modules")))
	s.must(s.dpkg("-i", s.emptyPackage("libc6", "1", "none"), s.emptyPackage("nginx", version, abi), first))
	s.addLocation("health", "include treetop-module/uncounted*.conf;")
	s.open()

	t.Log("An upgrade of the module, and a security update of nginx, lose nothing.")
	v := s.visit("during", 0)
	s.must(s.dpkg("-i", second, s.emptyPackage("nginx", version+"+deb12u1", abi)))
	s.reloadNginx()
	v.end()
	s.expectCounted(v, s.serve("after", 10))
	if maps := read(t, fmt.Sprintf("/proc/%d/maps", s.running["nginx"].pid)); !strings.Contains(maps, "treetop_module-0.2.0+") {
		t.Error("the reload has not loaded the new module")
	}

	t.Log("Another nginx cannot be unpacked beside the module.")
	later := s.emptyPackage("nginx", "1.99.0-1", "nginx-abi-1.99.0-1")
	for _, other := range []string{later, s.emptyPackage("nginx", "1.1.0-1", "nginx-abi-1.1.0-1")} {
		if err := s.dpkg("--unpack", other); err == nil || !strings.Contains(err.Error(), "conflict") {
			t.Fatalf("%s gave %v", other, err)
		}
	}

	t.Log("Nor can the module go while the site's own settings need it.")
	s.write("/etc/nginx/conf.d/z.conf", "server { listen "+s.host+":7173; treetop_count off; }")
	if err := s.dpkg("--remove", modulePackage); err == nil || !strings.Contains(err.Error(), "conf.d/z.conf") {
		t.Fatalf("the removal gave %v", err)
	}
	s.start("nginx")
	s.write("/etc/nginx/conf.d/z.conf", "# treetop_count off;")

	t.Log("Without the module nginx starts, and that time is a gap. Its return needs no set-up.")
	s.must(s.dpkg("--remove", modulePackage))
	s.start("nginx")
	s.serve("lost", 10)
	s.awaitLoss()
	s.must(s.dpkg("-i", second))
	s.start("nginx")
	back := s.serve("back", 10)
	eventually(t, func() error { return s.compare(back, client.Incomplete) })
	s.must(errors.Join(s.dpkg("--purge", modulePackage), s.dpkg("-i", later)))
	s.start("nginx")
	s.serve("health", 1)
}

func TestAModuleThatCannotBeBuiltIsNamed(t *testing.T) {
	t.Parallel()
	out, err := exec.Command(launchtest.Need(t, "bash"), "package/nginx-module", "vax", "1", t.TempDir()).CombinedOutput()
	if exit, ok := err.(*exec.ExitError); !ok || exit.ExitCode() != 3 || !strings.Contains(string(out), "NOT BUILT: "+modulePackage+" for vax") {
		t.Errorf("it ended with %v, and said %s", err, out)
	}
}
