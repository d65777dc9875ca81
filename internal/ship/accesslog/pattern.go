package accesslog

import "slices"

func (p *Parser) hasGroup(name string) bool {
	return p.pattern != nil && name != "" && p.pattern.SubexpIndex(name) >= 0
}

// readPattern reads a line by the operator's regular expression.
func (p *Parser) readPattern(line string) error {
	at := p.pattern.FindStringSubmatchIndex(line)
	if at == nil && p.hasGroup("key") && !serverMessage.MatchString(line) {
		return errUnmatched // a key, unlike a URL, needs no slash
	} else if at == nil {
		return unfit(line, errUnmatched)
	}
	// Several groups may have one name. The first that took part in the match counts.
	group := func(name string) optional {
		for i, n := range p.pattern.SubexpNames() {
			if n == name && at[2*i] >= 0 {
				return some(line[at[2*i]:at[2*i+1]])
			}
		}
		return optional{}
	}
	e, key, url := &p.entry, group("key"), group("url")
	if !key.given && !url.given {
		return errNoTraffic // the pattern passes over such lines on purpose
	}
	e.key, e.url, e.host, e.escaped = key.text, url.text, group("host").text, true
	e.method, e.status, e.size = group("method").text, group("status"), group("bytes")
	if !slices.Contains(p.rules.Counters, "time") {
		e.noteTime(group("time").text)
	}
	if cache := group("cache"); cache.given {
		e.outcome = outcomeInLog(cache.text)
		e.noteCacheWord(cache.text)
		p.checkQueryIfSquids(cache.text)
	}
	p.findOwn(group)
	for d, word := range detailWords {
		e.details[d] = group(word)
	}
	e.queued = p.ByVarnish
	_, err := p.partOddHost()
	return err
}
