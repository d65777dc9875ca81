package deploy

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A new dependency with no licence fails here, and not on the day of a release.
func TestEveryDependencyHasANotice(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	notices := exec.Command("package/notices")
	notices.Stderr = t.Output()
	out, err := notices.Output()
	if err != nil || !strings.Contains(string(out), "github.com/quic-go/quic-go@") {
		t.Errorf("the notices have %d bytes: %v", len(out), err)
	}
}

func TestThePackagesFilesExist(t *testing.T) {
	paths := regexp.MustCompile(`\b(?:deploy|docs)/[\w./*-]+`).FindAllString(read(t, "package/nfpm.yaml"), -1)
	if len(paths) == 0 {
		t.Fatal("the package names no files")
	}
	for _, path := range paths {
		if found, _ := filepath.Glob("../" + path); len(found) == 0 {
			t.Errorf("there is no %s", path)
		}
	}
}

// Go ends a program that panics or runs out of memory with status 2, just as a mistake in its flags does.
func TestTheUnitsRestartWhateverTheStatus(t *testing.T) {
	common := read(t, "systemd/treetop-.service.d/common.conf")
	if !strings.Contains(common, "\nRestart=always\n") || strings.Contains(common, "RestartPreventExitStatus") {
		t.Errorf("a node that crashes may stay down:\n%s", common)
	}
}

// systemd starts no unit while a disk that is mounted on one of its state folders is missing.
func TestTheBranchStartsWithoutTheDiskOfItsBackups(t *testing.T) {
	unit := read(t, "systemd/treetop-branch.service")
	if !strings.Contains(unit, "! findmnt -N 1 -M ") {
		t.Error("it looks for the disk among the unit's own mounts, which always have the folder")
	}
	if regexp.MustCompile(`(?m)^(StateDirectory|RequiresMountsFor)=.*backups`).MatchString(unit) || !strings.Contains(unit, "\nReadWritePaths=-/var/lib/treetop/backups\n") {
		t.Errorf("the unit is:\n%s", unit)
	}
}

func TestTheKeeperMayReadSettingsInHomeFolders(t *testing.T) {
	if text := read(t, "systemd/treetop-spool@.service.d/processes.conf"); !strings.Contains(text, "\nProtectHome=read-only\n") {
		t.Errorf("its last drop-in is:\n%s", text)
	}
}

func TestTheShippersReadTheTokenThatJoiningMakes(t *testing.T) {
	if unit := read(t, "systemd/treetop-ship@.service"); !strings.Contains(unit, "\nEnvironmentFile=-/etc/treetop/ship.env\n") {
		t.Errorf("the unit is:\n%s", unit)
	}
}

// Without tokens, a node asks the kernel over netlink which user is calling.
func TestEachUnitThatListensMayUseNetlink(t *testing.T) {
	for _, name := range []string{"ship@", "branch", "coordinator"} {
		if unit := read(t, "systemd/treetop-"+name+".service"); !strings.Contains(unit, "\nRestrictAddressFamilies=AF_NETLINK\n") {
			t.Errorf("the unit is:\n%s", unit)
		}
	}
}

// upgraded runs postinst on a machine with some folders in /var, and returns its root.
func upgraded(t *testing.T, dirs ...string) string {
	root := t.TempDir()
	for _, dir := range dirs {
		if err := os.MkdirAll(root+"/var/"+dir, 0o700); err != nil {
			t.Fatal(err)
		}
	}
	return runPostinst(t, root)
}

func runPostinst(t *testing.T, root string) string {
	script := strings.NewReplacer("/etc/", root+"/etc/", "/var/", root+"/var/", "/run/", root+"/run/", "\nsystemd-", "\n: ", "/lib/systemd/systemd-", ": ").
		Replace(read(t, "package/postinst"))
	cmd := exec.Command("sh", "-c", script, "postinst", "configure")
	cmd.Env = append(cmd.Environ(), "PATH="+root+"/bin:"+os.Getenv("PATH"))
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return root
}

func TestAnUpgradeLeavesEachShipperOnItsLog(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	// nginx's shipper follows a log, Squid's has a spool, and Varnish has none.
	// nginx's has a pattern, and the file of a spool that was removed.
	root := t.TempDir()
	if err := os.CopyFS(root, fstest.MapFS{
		"var/lib/private/treetop-ship/nginx/state": {}, "var/spool/treetop/nginx.spool": {},
		"var/lib/private/treetop-ship/squid/state": {}, "etc/tmpfiles.d/treetop-spool-squid.conf": {},
		"etc/treetop/ship-nginx.env": {Data: []byte("TREETOP_PATTERN='(?P<url>.*)'\n")},
	}); err != nil {
		t.Fatal(err)
	}
	runPostinst(t, root)
	written, _ := filepath.Glob(root + "/etc/systemd/system/*/*")
	want := root + "/etc/systemd/system/treetop-ship@nginx.service.d/follow.conf"
	if len(written) != 1 || strings.Contains(read(t, want), "TREETOP_FORMAT") || !strings.Contains(read(t, want), "\nEnvironment=LOG="+root+"/var/log/nginx/access.log\n") {
		t.Errorf("it wrote %q, with:\n%s", written, read(t, want))
	}
}

func TestADeletedSpoolIsMadeAgainBeforeARotation(t *testing.T) {
	if !strings.Contains(read(t, "systemd/logrotate.service.d/treetop.conf"), "\nExecStartPre=-systemd-tmpfiles --create --prefix=/var/spool/treetop\n") {
		t.Error("logrotate's unit does not make the spools, or fails if it cannot")
	}
}

// nginx does not start without that folder.
func TestTheKeeperCanStartToMakeADeletedFolderAgain(t *testing.T) {
	if !strings.Contains(read(t, "systemd/treetop-spool@.service"), "\nReadWritePaths=-/var/spool/treetop\n") {
		t.Error("the keeper's unit needs the folder that it is to make")
	}
}

func TestAnUpgradeLetsEachFollowerSeeProcesses(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	root := upgraded(t, "lib/private/treetop-ship/nginx", "lib/private/treetop-ship/squid")
	for _, cache := range []string{"nginx", "squid"} {
		text := read(t, root+"/etc/systemd/system/treetop-ship@"+cache+".service.d/follow.conf")
		if !strings.Contains(text, "\nProtectProc=default\n") {
			t.Errorf("%s's has:\n%s", cache, text)
		}
	}
}

func TestASpoolsShipperSeesNoProcesses(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	root := t.TempDir()
	if err := os.CopyFS(root, fstest.MapFS{"var/lib/private/treetop-ship/nginx/state.1": {}, "etc/tmpfiles.d/treetop-spool-nginx.conf": {}}); err != nil {
		t.Fatal(err)
	}
	var unit string
	for _, pattern := range []string{"systemd/treetop-ship@.service", "systemd/treetop-.service.d/*", "systemd/treetop-ship@*.d/*", runPostinst(t, root) + "/etc/systemd/system/*.d/*"} {
		files, _ := filepath.Glob(pattern)
		for _, file := range files {
			unit += read(t, file)
		}
	}
	if !strings.Contains(unit, "\nProtectProc=invisible\n") || strings.Count(unit, "ProtectProc=") > 1 {
		t.Errorf("its unit is:\n%s", unit)
	}
}

func TestAnUpgradeChangesNoCachesSettings(t *testing.T) {
	tier.Slow(t)
	root := t.TempDir()
	if err := os.CopyFS(root, fstest.MapFS{
		"etc/tmpfiles.d/treetop-spool-varnish.conf": {}, "run/systemd/system/unit": {},
		"bin/systemctl":  {Mode: 0o755, Data: []byte("#!/bin/sh\n")},
		"bin/varnishadm": {Mode: 0o755, Data: []byte("#!/bin/sh\necho \"$@\" >>\"$0.ran\"\n")},
	}); err != nil {
		t.Fatal(err)
	}
	runPostinst(t, root)
	ran, _ := os.ReadFile(root + "/bin/varnishadm.ran")
	if added, _ := filepath.Glob(root + "/etc/systemd/system/varnish.service.d/*"); added != nil || ran != nil {
		t.Errorf("the upgrade has given Varnish %v and %q", added, ran)
	}
}

func TestAReinstallLeavesAShipperOnItsSpool(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	root := t.TempDir()
	if err := os.CopyFS(root, fstest.MapFS{
		"var/lib/private/treetop-ship/nginx/state.2": {Data: []byte(`0 {"position":{"spool":{"id":"A"}}}`)},
		"var/lib/private/treetop-ship/squid/state.1": {},
		"etc/treetop/ship-squid.env":                 {Data: []byte("TREETOP_MOVED_FROM=/a.log\n")},
	}); err != nil {
		t.Fatal(err)
	}
	if written, _ := filepath.Glob(runPostinst(t, root) + "/etc/systemd/system/*/*"); len(written) > 0 {
		t.Errorf("it wrote %q", written)
	}
}

func TestOnlyGoingBackFlushesVarnishsLogger(t *testing.T) {
	launchtest.Need(t, "dpkg")
	script := `systemctl() { echo "$@"; }` + "\n" + strings.ReplaceAll(read(t, "package/prerm"), "/run/systemd/system", "/")
	for version, want := range map[string]string{
		"0.1.0~dev": "kill --kill-who=main --signal=USR1 treetop-varnishncsa.service\n", "0.2.0~dev": "", "0.2.1": "",
	} {
		if out, err := exec.Command("sh", "-c", script, "prerm", "upgrade", version).CombinedOutput(); err != nil || string(out) != want {
			t.Errorf("to %s: %v, and it ran %q", version, err, out)
		}
	}
}

// rpm gives the scripts the number of releases that are installed once it has done.
func TestOnlyRPMsRemovalStopsTheServices(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const stubs = `systemctl() { echo "$@"; }; treetop() { :; }` + "\n"
	root := t.TempDir()
	for _, c := range []struct{ script, left, want string }{
		{"postinst", "1", "daemon-reload\ntry-restart treetop-*.service\n"},
		{"postinst", "2", "daemon-reload\ntry-restart treetop-*.service\n"},
		{"prerm", "1", ""},
		{"prerm", "0", "stop treetop-*.timer treetop-*.service\n"},
	} {
		script := strings.NewReplacer("/run/systemd/system", "/", "/etc/", root+"/etc/", "/var/", root+"/var/", "\nsystemd-", "\n: ", "/lib/systemd/systemd-", ": ").
			Replace(read(t, "package/"+c.script))
		if out, err := exec.Command("sh", "-c", stubs+script, c.script, c.left).CombinedOutput(); err != nil || string(out) != c.want {
			t.Errorf("%s %s: %v, and it ran %q", c.script, c.left, err, out)
		}
	}
}

// runRooted runs one of the package's scripts on the machine in a folder, which has no systemd and no spool.
func runRooted(t *testing.T, root, name string, args ...string) {
	script := regexp.MustCompile(`([ =])/(etc|run|usr|lib)/`).ReplaceAllString(read(t, "package/"+name), "${1}"+root+"/$2/")
	if out, err := exec.Command("sh", append([]string{"-c", "treetop() { :; }\n" + script, name}, args...)...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", name, err, out)
	}
}

func TestARemovalLeavesTheVCLThatVarnishIncludes(t *testing.T) {
	const ours = "usr/share/treetop/spool/treetop.vcl"
	for site, want := range map[string]int{`include "/` + ours + `";`: 1, `# include "/` + ours + `";`: 0, `include "treetop.vcl";`: 0} {
		root := t.TempDir()
		if err := os.CopyFS(root, fstest.MapFS{ours: {Data: []byte("ours")}, "etc/varnish/default.vcl": {Data: []byte(site)}}); err != nil {
			t.Fatal(err)
		}
		runRooted(t, root, "prerm", "remove")
		err := os.Remove(root + "/" + ours)
		runRooted(t, root, "postrm", "remove")
		runRooted(t, root, "postrm", "purge")
		if left, _ := filepath.Glob(root + "/" + ours + "*"); err != nil || len(left) != want || want == 1 && read(t, root+"/"+ours) != "ours" {
			t.Errorf("%s leaves %v (%v)", site, left, err)
		}
	}
}

func TestARemovalLeavesTheVCLThatVarnishLinksTo(t *testing.T) {
	const ours = "usr/share/treetop/spool/treetop.vcl"
	root := t.TempDir()
	link := root + "/etc/varnish/treetop.vcl"
	err := os.CopyFS(root, fstest.MapFS{ours: {Data: []byte("ours")}, "etc/varnish/default.vcl": {Data: []byte(`include "treetop.vcl";`)}})
	if err := errors.Join(err, os.Symlink(root+"/"+ours, link)); err != nil {
		t.Fatal(err)
	}
	runRooted(t, root, "prerm", "remove")
	err = os.Remove(root + "/" + ours)
	runRooted(t, root, "postrm", "remove")
	if err != nil || read(t, link) != "ours" {
		t.Errorf("the link leads to another text (%v)", err)
	}
}

func TestASitesWholeUnitOverrulesOurCommandForVarnish(t *testing.T) {
	const stock = "[Service]\nLimitNOFILE=1\nExecStart=/usr/sbin/varnishd \\\n  -F \\\n  -a :6081\n"
	const dropIn, tuning = "varnish.service.d/00-treetop.conf", "ExecStartPost=-treetop spool tune-varnish\n"
	for unit, want := range map[string]string{
		strings.Replace(stock, ":6081", ":80", 1): "[Service]\n" + tuning,
		strings.Replace(stock, "=1", "=2", 1):     "",
	} {
		root := t.TempDir()
		err := os.CopyFS(root, fstest.MapFS{
			"lib/systemd/system/varnish.service": {Data: []byte(stock)},
			"etc/systemd/system/varnish.service": {Data: []byte(unit)},
			"etc/systemd/system/" + dropIn:       {Data: []byte(read(t, "caches/varnish.conf") + tuning)},
		})
		runRooted(t, root, "generator", root+"/normal", root+"/early", root+"/late")
		if got, _ := os.ReadFile(root + "/early/" + dropIn); err != nil || string(got) != want {
			t.Errorf("%q gives %q (%v)", unit, got, err)
		}
	}
}

func TestGoingBackSetsTheSpoolUpAgain(t *testing.T) {
	_, steps, _ := strings.Cut(read(t, "../docs/guide/operating.md"), "## Going back")
	steps, _, _ = strings.Cut(steps, "\n## ")
	if strings.Contains(read(t, "../CHANGELOG.md"), "treetop spool remove") && !strings.Contains(steps, "treetop spool setup") {
		t.Error("the changelog has the spool removed, and the guide does not set it up again")
	}
}
