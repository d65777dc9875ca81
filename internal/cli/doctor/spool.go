package doctor

import (
	"fmt"
	"strings"

	"github.com/fernway/treetop/internal/ship/cache/nginx"
	"github.com/fernway/treetop/internal/ship/cache/squid"
	"github.com/fernway/treetop/internal/ship/spool"
)

// muchHeld is some minutes of lines at the full rate.
const muchHeld = 64 << 20

// checkSpool checks that a spool is written, freed, and safe from a full disk.
func checkSpool(path string) []Finding {
	state, err := spool.Look(path)
	if err != nil {
		return []Finding{check("spool").fail(err.Error(), "Run 'treetop spool setup' for this cache, as root.")}
	}
	return []Finding{judgeSpool(path, state), checkDisk(path)}
}

func judgeSpool(path string, state spool.State) Finding {
	const c = check("spool")
	found := fmt.Sprintf("%s holds %d MB, and has %d MB in reserve", path, state.Held/1e6, state.Reserve/1e6)
	switch {
	case state.LoggerAbsent:
		return c.fail("Varnish's logger is not running", "See 'journalctl -u treetop-varnishncsa'. It catches up if it starts before Varnish restarts, or overwrites its log.")
	case !state.HasReader || state.Held > muchHeld:
		return c.warn(found+", and grows until a shipper frees it", "See that the shipper runs. If the disk gets nearly full, the oldest lines are dropped.")
	case state.Reserve < spool.DefaultReserve/2:
		return c.warn(found, "Make room on its disk. On a full disk, lines beyond the reserve are lost.")
	}
	return c.ok("%s", found)
}

// Nginx checks that nginx's settings have the module write to a spool, or each block to any other log.
func Nginx(settings, log string) (findings []Finding) {
	const c = check("nginx")
	if spool.Is(log) {
		isPlainLog, err := nginx.CheckSpool(settings, log)
		if err != nil {
			return []Finding{c.fail(err.Error(), "Install libnginx-mod-http-treetop, and run 'treetop spool setup nginx'. "+
				"Give the doctor --nginx-conf if nginx starts from another file.")}
		} else if !isPlainLog {
			return []Finding{c.ok("%s has Treetop's module write to it", settings)}
		}
	}
	bypasses, err := nginx.Bypasses(settings, log)
	if err != nil {
		return []Finding{c.warn(err.Error(), "Run 'nginx -t', and give the doctor --nginx-conf if nginx starts from another file.")}
	}
	for _, b := range bypasses {
		report := c.fail
		if b.Block != "server" && !b.Fetches {
			report = c.warn // such as a status page, or an icon
		}
		findings = append(findings, report(b.String()+" does not write to the log, so its requests are not counted",
			"Add an access_log line for "+log+" to that block, take out any 'access_log off', and reload nginx."))
	}
	if places := nginx.Doubled(settings, log); places != nil {
		findings = append(findings, c.fail("the access_log lines at "+strings.Join(places, " and ")+" both write to the log, so its requests count twice",
			"Take one of them out, and reload nginx."))
	}
	if len(findings) == 0 {
		findings = append(findings, c.ok("every server block of %s writes to it", settings))
	}
	return findings
}

// Squid checks that no line of Squid's settings keeps requests out of its spool.
func Squid(settings, log string) (findings []Finding) {
	const c = check("squid")
	bypasses, err := squid.Bypasses(settings, log)
	if err != nil {
		return []Finding{c.warn(err.Error(), "Run 'squid -k parse', and the doctor as root.")}
	}
	for _, b := range bypasses {
		findings = append(findings, c.warn(b.String()+" keeps requests out of the spool", squid.BypassAdvice))
	}
	if own := squid.DoubledLog(settings); own != "" {
		findings = append(findings, c.warn(own+" gets each request twice", "Run 'treetop spool setup squid', which takes out Treetop's line for it."))
	}
	return findings
}
