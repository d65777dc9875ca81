package setup

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// standIn starts a process with a program's name and command, which waits for input until the test ends.
func standIn(t *testing.T, program, title string, args ...string) *os.Process {
	link := t.TempDir() + "/" + program
	process := exec.Command(link, append([]string{"-c", "echo; read line"}, args...)...)
	process.Args[0] = title
	input, inErr := process.StdinPipe()
	output, outErr := process.StdoutPipe()
	if err := errors.Join(inErr, outErr, os.Symlink("/bin/sh", link), process.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { input.Close(); _ = process.Process.Kill(); _ = process.Wait() })
	if _, err := output.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	return process.Process
}

func TestABufferIsFoundFromNginxsPrefix(t *testing.T) {
	for _, command := range []string{"nginx -p $P -c $P/conf/nginx.conf", "nginx -p $P/ -c conf/nginx.conf", "nginx -p $P", "$P/sbin/nginx"} {
		prefix := t.TempDir()
		err := errors.Join(write(prefix+"/conf/nginx.conf", "http { include unreadable.conf; include sites/*; }"),
			write(prefix+"/conf/sites/shop", "server { access_log logs/access.log main buffer=64k flush=7s; }"))
		standIn(t, "nginx", "nginx: master process "+os.Expand(command, func(string) string { return prefix }))
		if got := new(Buffers).Delay(prefix + "/logs/access.log"); got != 7*time.Second || err != nil {
			t.Errorf("%s gives %v (%v)", command, got, err)
		}
		if got := new(Buffers).Delay(t.TempDir() + "/logs/access.log"); got != 0 {
			t.Errorf("%s gives %v to another's log", command, got)
		}
	}
}

func TestAWarningIsFoundThroughTheSettingsThatSquidStartedFrom(t *testing.T) {
	dir := t.TempDir()
	err := errors.Join(write(dir+"/own.conf", "cache_log "+dir+"/own.log\naccess_log daemon:"+dir+"/access.log\n"),
		write(dir+"/own.log", "2027/01/09 07:05:00| Logfile: daemon:"+dir+"/access.log: queue is too large; some log messages have been lost.\n"))
	standIn(t, "squid", "squid", "-f", dir+"/own.conf")
	if at := new(SquidDrops).Last(dir + "/access.log"); err != nil || at.Minute() != 5 {
		t.Errorf("the last drop was at %v (%v)", at, err)
	}
	other := SquidDrops{Machine: Machine{Root: t.TempDir()}}
	if at := other.Last("/other/access.log"); !at.IsZero() {
		t.Errorf("another Squid's log has a drop at %v", at)
	}
}

func TestAPausedDaemonIsNotIdle(t *testing.T) {
	daemon := standIn(t, "daemon", "daemon")
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		if err := daemon.Signal(signal); err != nil {
			t.Fatal(err)
		}
		for end := time.Now().Add(time.Minute); AreIdle(identify([]int{daemon.Pid})) != (signal == syscall.SIGCONT); time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("the signal %q changes nothing", signal)
			}
		}
	}
}

func TestAKilledWorkerIsFoundOnlyForALogThatItBuffers(t *testing.T) {
	m := Machine{Root: t.TempDir()}
	const death = " [alert] 7#7: worker process 8 exited on signal 9\n"
	err := errors.Join(write(m.Root+"/error.log", "2027/01/09 07:05:00"+death+"2027/01/09 07:06:00 [error] 9#9: GET /2027/01/09 07:06:00"+death),
		write(m.Root+NginxSettings, "error_log "+m.Root+"/error.log; http { access_log /a.log main buffer=1k; access_log /b.log; }"))
	if at, _ := (&Buffers{Machine: m}).LastKill("/a.log"); err != nil || at.Minute() != 5 {
		t.Errorf("the last kill was at %v (%v)", at, err)
	}
	if at, _ := (&Buffers{Machine: m}).LastKill("/b.log"); !at.IsZero() {
		t.Errorf("a log with no buffer lost lines at %v", at)
	}
}

func TestAKilledWorkerIsFoundThoughItsBufferWasEditedOut(t *testing.T) {
	m := Machine{Root: t.TempDir()}
	kills, settings := &Buffers{Machine: m}, "error_log "+m.Root+"/error.log; http { access_log /a.log main"
	err := write(m.Root+NginxSettings, settings+" buffer=1k; }")
	kills.LastKill("/a.log")
	err = errors.Join(err, write(m.Root+NginxSettings, settings+"; }"))
	kills.Delay("/a.log")
	err = errors.Join(err, write(m.Root+"/error.log", "2027/01/09 07:05:00 [alert] 7#7: worker process 8 exited on signal 9\n"))
	kills.listed = time.Time{}
	if err != nil {
		t.Fatal(err)
	} else if at, lost := kills.LastKill("/a.log"); at.IsZero() || lost < time.Hour {
		t.Error("nothing was reloaded, and the kill is missed")
	}
}

func TestAVarnishncsaIsKnownByItsOutput(t *testing.T) {
	logger := standIn(t, "varnishncsa", "varnishncsa")
	if pids := varnishLoggers(fmt.Sprintf("/proc/%d/fd/1", logger.Pid)); len(pids) != 1 {
		t.Errorf("the loggers are %v", pids)
	}
}

func TestABufferLastsAsLongAsItsWorkers(t *testing.T) {
	var b Buffers
	dir := t.TempDir()
	settings := dir + "/nginx.conf"
	stop := standInNginx(t, settings)
	var err error
	for _, options := range []string{"buffer=1k flush=7s", ""} {
		err = errors.Join(err, write(settings, "http { access_log "+dir+"/a.log main "+options+"; }"))
		if got := b.Delay(dir + "/a.log"); got != 7*time.Second || err != nil {
			t.Errorf("with %q the delay is %v (%v)", options, got, err)
		}
		saved := b.Carry("")
		b = Buffers{} // the shipper restarts
		b.Carry(saved)
	}
	err = stop()
	if got := b.Delay(dir + "/a.log"); got != 0 || err != nil {
		t.Errorf("after the worker's end the delay is %v (%v)", got, err)
	}
}

// standInNginx starts a master and a worker.
func standInNginx(t *testing.T, settings string) (stop func() error) {
	dir := t.TempDir()
	master := exec.Command("bash", "-c", `(exec -a "nginx: worker process" "$0" -c "echo; read line"); :`, dir+"/nginx", "-c", settings)
	err := os.Symlink(master.Path, dir+"/nginx")
	master.Path, master.Args[0] = dir+"/nginx", "nginx: master process nginx -c "+settings
	input, inErr := master.StdinPipe()
	output, outErr := master.StdoutPipe()
	if err := errors.Join(err, inErr, outErr, master.Start()); err != nil {
		t.Fatal(err)
	}
	_, err = output.Read(make([]byte, 1))
	if err != nil {
		t.Fatal(err)
	}
	stop = func() error { return errors.Join(input.Close(), master.Wait()) }
	t.Cleanup(func() { _ = stop() })
	return stop
}
