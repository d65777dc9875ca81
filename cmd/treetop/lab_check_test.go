package main

import (
	"io/fs"
	"maps"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fernway/treetop/client"
)

// drawn has what the check draws, each with the piece of its source that does so.
// A command is drawn if the check runs it, or makes the request that the command makes.
var drawn = map[string]string{
	"GET /v1/top": "c.Top(", "GET /v1/item": "c.Item(", "GET /v1/traffic": "c.Traffic(", "GET /v1/history": "c.History(", "GET /v1/report": `"/v1/report?`,
	"GET /v1/standing/{name}": ".StandingAnswer(", "GET /metrics/standing": `"/metrics/standing`,
	"GET /v1/branches": ".Branches(ctx)", "GET /v1/questions": `"/v1/questions"`, "GET /v1/coordinators": `"/v1/coordinators"`,
	"GET /v1/roster": `"/v1/roster")`, "PUT /v1/roster": `MethodPut, "/v1/roster?`, "POST /v1/roster/accept": ".AcceptRoster(", "POST /v1/closures": ".ChangeClosures(",
	"GET /v1/settings": `"/v1/settings")`, "PUT /v1/settings": `MethodPut, "/v1/settings"`, "POST /v1/branches/{name}/accept-loss": `"/accept-loss"`,
	"POST /v1/updates": `"/v1/updates`, "GET /v1/producers/{name...}": `"/v1/producers/"`, "GET /v1/shippers/{name...}": `"/v1/shippers/`, "GET /v1/backup": `"/v1/backup"`,
	"GET /v1/imports": `"import"`, "PUT /v1/imports/{name}": `"import"`, "PUT /v1/feeds/{name...}": `"import"`, "DELETE /v1/feeds/{name...}": `"import"`,
	"GET /beats": `"--listen-coordinators`, "GET /views": `"--listen-coordinators`, "POST /heads": `"--listen-coordinators`, "GET /v1/": `"--listen-coordinators`, "POST /v1/": `"--listen-coordinators`,
	"GET /healthz": `"/healthz"`, "GET /readyz": `"/readyz"`, "GET /metrics": `"/metrics"`,

	"setting zone": `"zone":`, "setting personal_since": `"personal_seconds":`, "setting version": `"version":`, "setting personal_seconds": `"personal_seconds":`,

	"branch": `"branch"`, "coordinator": `"coordinator"`, "import": `"import"`, "ship": `"ship"`, "restore": `"restore"`, "backup": `"backup"`,
	"top": "c.Top(", "item": "c.Item(", "traffic": "c.Traffic(", "history": "c.History(", "report": `"/v1/report?`, "standing": ".StandingAnswer(",
	"branches": ".Branches(ctx)", "status": `"/v1/coordinators"`, "roster": `MethodPut, "/v1/roster?`, "settings": `MethodPut, "/v1/settings"`,
	"accept-loss": `"/accept-loss"`, "accept-roster": ".AcceptRoster(", "close": ".ChangeClosures(", "reopen": "Reopen: true",

	"--data": `"--data"`, "--identity": `"--identity"`, "--listen": `"--listen"`, "--listen-branches": `"--listen-branches"`, "--coordinator": `"--coordinator"`,
	"--roster": `"--roster"`, "--etcd": `"--etcd"`, "--tokens": `"--tokens"`, "--counters": `"--counters`, "--hour": `"--hour"`, "--retention": `"--retention"`,
	"--standing": `"--standing"`, "--standing-every": `"--standing-every"`, "--key-limit": `"--key-limit`, "--memory": `"--memory=`, "--clock-offset": `"--clock-offset`,
	"--listen-coordinators": `"--listen-coordinators`, "--advertise-coordinator": `"--advertise-coordinator`,
}

// exempt has the rest, by the reason for which the check leaves it out.
var exempt = map[string][]string{
	"it needs a cache, or follows a log; test/shipping is the check of that": {
		"spool keep", "spool setup", "spool upgrade", "spool remove", "spool ask-squid", "spool tune-varnish", "spool varnishncsa", "spool varnish-step starting",
		"spool varnish-step stop", "spool varnish-step stopped", "name-outboxes", "retire-feed", "try", "POST /v1/lines", "POST /v1/logs",
		"setting drop_params", "setting keep_params",
	},
	"the check gives its shippers sound tokens; test/e2e has one that is refused": {
		"PUT /v1/refusals/{name...}",
	},
	"the lab issues its nodes' identities itself; test/e2e and cmd/treetop test joins, revocations and rotations": {
		"pki", "pki init", "pki issue", "pki list", "pki renew", "pki rotate", "invite", "join", "revoke", "token", "--certificate-lifetime",
		"GET /v1/invitations", "POST /v1/invitations", "GET /v1/revocations", "POST /v1/revocations",
	},
	"it needs a browser, a provider or an address off loopback, as the tests of internal/transport/httpapi and the console have": {
		"GET /{$}", "GET /static/", "GET /auth/session", "GET /auth/sign-in", "POST /auth/sign-out", "--tls-cert", "--tls-key", "--etcd-ca", "--etcd-cert", "--etcd-key",
		"--etcd-plain", "--oidc-allow", "--oidc-client-id", "--oidc-client-secret", "--oidc-issuer", "--oidc-redirect-url", "--oidc-scopes",
	},
	"it only describes a node or the fleet, and gives no count": {
		"GET /v1/fleet", "GET /v1/standing", "GET /v1/roster/accept", "GET /openapi.yaml", "GET /debug/{$}", "GET /debug/pprof/", "GET /debug/pprof/profile",
		"GET /debug/pprof/trace", "doctor", "verify", "--log-level", "--audit-log", "setting unwitnessed",
	},
	"it changes what a question costs, which 'lab bench' measures; the check draws each plan by its parameter": {
		"--plan", "--alpha", "--link-share", "--port-kbps", "--port-pps", "--tput-whole-link",
	},
	"it only rewords an answer, or sets an exit code": {"prewarm", "GET /metrics/branches", "setting min_coverage"},
	"the check copies and restores the folders themselves; test/e2e and cmd/treetop test these backups": {
		"coordinator backup", "GET /v1/fleet/backup", "GET /v1/totals/backup", "--backup-dir", "--backup-every",
	},
	"the check's fleets keep these for a whole run; test/e2e changes them": {
		"setting coordinators", "setting earlier_zones", "--shorten-retention-to", "--note",
	},
	"TestAFleetWithKeysOnDiskKeepsItsPromises gives it to the check": {"--memory-keys"},
}

// A feature that the check does not draw has only the tests that its author thought of.
func TestTheCheckDrawsEveryRouteSettingAndCommandOrSaysWhyNot(t *testing.T) {
	t.Parallel()
	features := map[string]bool{}
	route := regexp.MustCompile(`(?:Handle|Mount)\w*\("((?:GET|PUT|POST|DELETE|PATCH) /[^"]*)"`)
	for _, match := range route.FindAllStringSubmatch(sourceUnder(t, "branch", "coordinator", "ship", "transport"), -1) {
		features[match[1]] = true
	}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[client.Settings]()) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
			features["setting "+name] = true
		}
	}
	var add func(*cobra.Command)
	add = func(cmd *cobra.Command) {
		name := strings.TrimPrefix(cmd.CommandPath(), "treetop ")
		if name == "lab" {
			return
		} else if cmd.HasParent() && cmd.RunE != nil {
			features[name] = true
		}
		if name == "branch" || name == "coordinator" {
			cmd.Flags().VisitAll(func(flag *pflag.Flag) { features["--"+flag.Name] = true })
		}
		for _, sub := range cmd.Commands() {
			add(sub)
		}
	}
	add(newRootCommand())

	check, listed := sourceUnder(t, "lab/check", "lab/launch"), slices.Collect(maps.Keys(drawn))
	for name, piece := range drawn {
		if !strings.Contains(check, piece) {
			t.Errorf("%s is listed as drawn, but the check's source no longer has %s", name, piece)
		}
	}
	for _, names := range exempt {
		listed = append(listed, names...)
	}
	for _, name := range listed {
		if !features[name] {
			t.Errorf("%s is listed twice, or no longer exists", name)
		}
		delete(features, name)
	}
	for _, name := range slices.Sorted(maps.Keys(features)) {
		t.Errorf("make internal/lab/check draw %q and list it as drawn, or list it as exempt with the reason", name)
	}
}

// sourceUnder returns the text of the Go files in some folders of internal, without the tests.
func sourceUnder(t *testing.T, folders ...string) string {
	var all strings.Builder
	root := os.DirFS("../../internal")
	for _, folder := range folders {
		err := fs.WalkDir(root, folder, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
				return err
			}
			text, err := fs.ReadFile(root, name)
			all.Write(text)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return all.String()
}
