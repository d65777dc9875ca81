package doctor

// limits has what to say of each that a coordinator can name.
var limits = map[string]struct{ found, advice string }{
	"cores":     {"questions have waited for its cores", "Give it more, and no quota: see \"Sizing\" in install.md."},
	"memory":    {"views in regular use have lost their reports for lack of memory, so the links carry those again", "Give the host more, or raise --memory."},
	"port":      {"calls have waited for its port", "If its line carries more than it assumes, raise --port-pps and --port-kbps. Otherwise give it a faster line."},
	"scheduler": {"its scheduler has been at work nearly all the time", "More cores will not help, but faster ones will, or dashboards that poll less often."},
}

// checkLimits says which parts of a running coordinator's host have held up its answers.
func (s *state) checkLimits() (findings []Finding) {
	const c = check("load")
	for _, name := range s.LimitedBy {
		if limit, known := limits[name]; known {
			findings = append(findings, c.warn("in the last hour "+limit.found, limit.advice))
		}
	}
	if findings == nil {
		return []Finding{c.ok("its cores, memory and port have sufficed for the last hour")}
	}
	return findings
}
