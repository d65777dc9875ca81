package doctor

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// A Unit is one of Treetop's systemd services that is enabled, or has been started.
type Unit struct {
	Name string
	// Args and Env are those of its process, without the program's name. Trouble says why it has none.
	Args    []string
	Env     map[string]string
	Trouble *Finding
}

// Units finds this machine's services. It reads their settings from their processes, so it sees just what they do.
func Units(ctx context.Context) (units []Unit, _ error) {
	out, err := exec.CommandContext(ctx, "systemctl", "show", "--all", "--property=Id,ActiveState,UnitFileState,MainPID", "treetop-*.service").Output()
	if err != nil {
		return nil, fmt.Errorf("asking systemd: %w", err)
	}
	for block := range strings.SplitSeq(strings.TrimSpace(string(out)), "\n\n") {
		properties := assignments(block, "\n")
		if properties["Id"] != "" && (properties["ActiveState"] != "inactive" || properties["UnitFileState"] == "enabled") {
			units = append(units, inspect(ctx, properties["Id"], properties["MainPID"]))
		}
	}
	return units, nil
}

func inspect(ctx context.Context, name, pid string) Unit {
	const c = check("running")
	if pid == "0" {
		found := "it is not running"
		// The program's last words start with its name. systemd's own lines do not.
		out, _ := exec.CommandContext(ctx, "journalctl", "--unit", name, "--lines=10", "--output=cat", "--quiet").Output()
		if i := strings.LastIndex("\n"+string(out), "\ntreetop: "); i >= 0 {
			words, _, _ := strings.Cut(string(out[i:]), "\n")
			found += ", and last said: " + strings.TrimPrefix(words, "treetop: ")
		}
		return Unit{Name: name, Trouble: new(c.fail(found, fmt.Sprintf("See 'journalctl -u %s', and then 'systemctl restart %[1]s'.", name)))}
	}
	command, err := os.ReadFile("/proc/" + pid + "/cmdline")
	var environment []byte
	if err == nil {
		environment, err = os.ReadFile("/proc/" + pid + "/environ")
	}
	if err != nil {
		return Unit{Name: name, Trouble: new(c.fail("cannot read its settings: "+err.Error(), "Run the doctor as root."))}
	}
	return Unit{Name: name, Args: strings.Split(strings.TrimSuffix(string(command), "\x00"), "\x00")[1:], Env: assignments(string(environment), "\x00")}
}

func assignments(text, separator string) map[string]string {
	values := map[string]string{}
	for assignment := range strings.SplitSeq(text, separator) {
		name, value, _ := strings.Cut(assignment, "=")
		values[name] = value
	}
	return values
}
