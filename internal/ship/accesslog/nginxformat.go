package accesslog

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// An nginxFormat is a log_format, which declares the role of every field. Each variable stands
// between two literals, which may be empty.
type nginxFormat struct {
	// source says where the text comes from.
	source, text string
	literals     []string
	variables    []nginxVariable
	// at has, for each role, the index of its variable, or -1.
	at [roles]int
	// detailsAt is the same for each detail.
	detailsAt [details]int
	// isDecoded says that the path is nginx's $uri, in which a question mark starts no query.
	isDecoded bool
	// hasSiteLiteral says that the text itself has a domain name, which may be the host.
	hasSiteLiteral bool
}

// The sources of formats.
const fromFlag, fromSettings, fromStock = "--log-format", "nginx's settings", "recognised"

// stockFormats have an unlabelled host, or fields that look like one. They are those of LANCache,
// of NGINX Amplify and of ingress-nginx.
var stockFormats = parseNginxFormats(fromStock,
	`[$cacheidentifier] $remote_addr / $http_x_forwarded_for - $remote_user [$time_local] "$request" $status $body_bytes_sent `+
		`"$http_referer" "$http_user_agent" "$upstream_cache_status" "$host" "$http_range"`,
	combinedFormat+` "$http_x_forwarded_for" "$host" sn="$server_name" rt=$request_time ua="$upstream_addr" us="$upstream_status" `+
		`ut="$upstream_response_time" ul="$upstream_response_length" cs=$upstream_cache_status`,
	combinedFormat+` $request_length $request_time [$proxy_upstream_name] [$proxy_alternative_upstream_name] $upstream_addr `+
		`$upstream_response_length $upstream_response_time $upstream_status $request_id`)

const combinedFormat = `$remote_addr - $remote_user [$time_local] "$request" $status $body_bytes_sent "$http_referer" "$http_user_agent"`

type nginxVariable struct {
	// label is what the format calls it, as in host=$site, or "".
	name, label string
	// isOfKind, if not nil, reports whether the variable can have a value.
	isOfKind func(string) bool
	// mayBeOdd means that a visitor, or another cache, can give it a value that is not of its kind.
	mayBeOdd bool
	// enclosed means that something other than a space ends it, so it may hold spaces.
	enclosed bool
	// isCustom means that the operator has defined it, so its name says nothing for certain.
	isCustom bool
}

// variableRoles lists the variables that have each role, best first.
var variableRoles = [roles][]string{
	targetRole: {"request_uri", "url"}, requestRole: {"request"}, pathRole: {"uri", "document_uri"},
	queryRole: {"args", "query_string"}, hostRole: {"host", "http_host"}, serverRole: {"server_name"},
	methodRole: {"request_method"}, statusRole: {"status"}, sizeRole: {"body_bytes_sent", "bytes_sent"},
	cacheRole: {"upstream_cache_status"}, endRole: {"msec", "time_iso8601", "time_local"}, sideRole: {"varnish_side"},
}

// nginxKinds says what some variables hold, by their names. No visitor can put a space into those.
var nginxKinds = []struct {
	names    *regexp.Regexp
	isOfKind func(string) bool
}{
	{regexp.MustCompile(`^status$`), orEmpty(isStatus)},
	{regexp.MustCompile(`^(?:body_)?bytes_sent$`), orEmpty(isDigits)},
	{regexp.MustCompile(`^(?:msec|pid|connection(?:_requests)?|request_(?:time|length))$`), isDecimal},
	{regexp.MustCompile(`^upstream_(?:status|bytes_\w+|[a-z]+_(?:time|length))$|^(?:server|remote)_port$`), listOf(orEmpty(isDecimal))},
	{regexp.MustCompile(`^(?:upstream|remote)_addr$`), listOf(isWord)},
	{regexp.MustCompile(`^upstream_cache_status$`), isLikeCacheStatus},
	{regexp.MustCompile(`^time_(?:local|iso8601)$`), isTimeText},
	{regexp.MustCompile(`^scheme$`), func(text string) bool { return text == "http" || text == "https" }},
	{regexp.MustCompile(`^ssl_protocol$`), orEmpty(func(text string) bool { return strings.HasPrefix(text, "TLS") && isWord(text) })},
	{regexp.MustCompile(`^(?:server_protocol|request_(?:id|method)|ssl_cipher|hostname|server_name|proxy_host)$`), isWord},
	{regexp.MustCompile(`^(?:http_)?host$`), isLikeHost},
}

// builtInVariable matches the names of nginx's own variables, and $other.
var builtInVariable = regexp.MustCompile(`^(?:(?:http|sent|upstream|ssl|request|remote|realip|server|time|proxy|cookie|arg|connection|` +
	`content|document|gzip|limit|geoip|tcpinfo|body|bytes|nginx|query|is|binary|fastcgi|slice|uid)_\w+|` +
	`other|request|status|host|hostname|uri|args|msec|pid|pipe|scheme|https|http2|http3|connection)$`)

func orEmpty(is func(string) bool) func(string) bool {
	return func(text string) bool { return isEmpty(text) || is(text) }
}

// listOf is for a variable that may have several values, as one for each upstream: "a, b : c".
func listOf(is func(string) bool) func(string) bool {
	return func(text string) bool {
		for {
			word, rest, more := strings.Cut(text, " ")
			if !more {
				return is(word)
			}
			value, listed := strings.CutSuffix(word, ",")
			if !listed {
				rest, listed = strings.CutPrefix(rest, ": ")
			}
			if !listed || !is(value) {
				return false
			}
			text = rest
		}
	}
}

// isLikeHost is false for what another format may have in a host's place, as a duration or a label.
func isLikeHost(text string) bool {
	return isEmpty(text) || text[0] == '[' || isHostName(text) && (isDigits(text) || !isDecimal(text)) && (text >= "a" || !isCacheWord(text)) ||
		text == "_"
}

func isLikeCacheStatus(text string) bool {
	return outcomeOf(text) != unknown && (isWord(text) || strings.Contains(text, " from ") || strings.Contains(text, "; "))
}

var isWordList = listOf(isWord)

func isWord(text string) bool { return strings.IndexByte(text, ' ') < 0 }

func isDecimal(text string) bool {
	whole, fraction, has := strings.Cut(text, ".")
	return isDigits(whole) && (!has || isDigits(fraction))
}

// isTimeText reports whether text has the form of a time, without the cost of reading it.
func isTimeText(text string) bool {
	return len(text) <= longestTime && strings.Count(text, " ") <= 2 && isTime(field{text: text}) && isDigit(text[0]) &&
		(isDigit(text[len(text)-1]) || text[len(text)-1] == 'Z')
}

var (
	// variableRun matches the variables that no literal parts, as one.
	variableRun = regexp.MustCompile(`(?:\$\w+|\$\{\w+\})+`)
	// hostAndPath finds two variables that can be told apart, since a host ends at the first slash.
	hostAndPath = regexp.MustCompile(`(\$\{?(?:http_host|host|server_name)\}?)(\$\{?(?:request_uri|uri|url|other)\b)`)
	wholeTarget = regexp.MustCompile(`\$\{?uri\}?\$\{?is_args\}?\$\{?(?:args|query_string)\b\}?`)
	// labelBefore finds the label at the end of a literal, as host= or "host":".
	labelBefore = regexp.MustCompile(`([\w.@-]+)"?\s?[=:]\s?"?$`)
)

// flagEscapes reads a format as nginx's settings have it, or as the shipper's own log quotes it.
var flagEscapes = strings.NewReplacer(`\\t`, "\t", `\t`, "\t", `\"`, `"`)

// atSlash is the literal that parts a host from its path. No line has it, since zeros end a record.
const atSlash = "\x00"

func parseNginxFormats(source string, texts ...string) (formats []*nginxFormat) {
	for _, text := range texts {
		if f := parseNginxFormat(source, text); f.check() == nil {
			formats = append(formats, f)
		}
	}
	return formats
}

func parseNginxFormat(source, text string) *nginxFormat {
	if source == fromFlag {
		text = flagEscapes.Replace(text)
	}
	f := &nginxFormat{source: source, text: strings.ReplaceAll(text, "\t", `\t`)}
	text = hostAndPath.ReplaceAllString(wholeTarget.ReplaceAllLiteralString(trimBlanks(text), "${url}"), "${1}"+atSlash+"${2}")
	f.literals = variableRun.Split(text, -1)
	for i, name := range variableRun.FindAllString(text, -1) {
		before, after := f.literals[i], f.literals[i+1]
		v := nginxVariable{name: strings.ToLower(strings.Trim(name, "${}"))}
		if m := labelBefore.FindStringSubmatch(before); m != nil {
			v.label = m[1]
		}
		v.mayBeOdd = v.name == "host" || v.name == "http_host" || v.name == "upstream_cache_status"
		v.isCustom = !builtInVariable.MatchString(v.name)
		v.enclosed = after != "" && after[0] != ' ' || after == "" && before != "" && !strings.ContainsAny(before[len(before)-1:], " =:")
		for _, kind := range nginxKinds {
			if kind.names.MatchString(v.name) {
				v.isOfKind = kind.isOfKind
			}
		}
		f.variables = append(f.variables, v)
	}
	for _, literal := range f.literals {
		words := strings.FieldsFunc(literal, func(r rune) bool { return strings.ContainsRune(" \t\"|[],", r) })
		f.hasSiteLiteral = f.hasSiteLiteral || slices.ContainsFunc(words, isDomain) && !strings.HasPrefix(text, "{")
	}
	f.assignRoles()
	f.detailsAt = f.findDetails()
	return f
}

// notHost matches the variables that are never a site's name, whatever their labels.
var notHost = regexp.MustCompile(`^(?:hostname|proxy_host|\w+_addr|http_x_(?:forwarded_for|real_ip))$`)

// assignRoles finds the variable of each role. A role that none of variableRoles has goes to a
// variable with its label, as in cache=$sent_http_x_cache, or to one of the site's own with its name.
func (f *nginxFormat) assignRoles() {
	for r, names := range variableRoles {
		f.at[r] = -1
		for _, name := range slices.Backward(names) {
			if i := slices.IndexFunc(f.variables, func(v nginxVariable) bool { return v.name == name }); i >= 0 {
				f.at[r] = i
			}
		}
	}
	f.isDecoded = f.at[pathRole] >= 0
	for i, v := range f.variables {
		label := usualMeaning(v.label)
		r := label.role
		if r == noRole && (v.isCustom || strings.HasPrefix(v.name, "sent_http_")) {
			r = usualMeaning(v.name).role
		}
		if r == urlRole {
			r = targetRole
		}
		switch {
		case r == noRole, (r == hostRole || r == serverRole) && notHost.MatchString(v.name):
		case r == keyRole && strings.HasPrefix(f.text, "{"), label.folded == "host" && (v.isCustom || f.at[r] < 0):
			f.at[r] = i
		case r <= pathRole && f.hasURL(), f.at[r] >= 0, slices.Contains(f.at[:], i):
		default:
			f.at[r] = i
		}
	}
}

func (f *nginxFormat) hasURL() bool {
	return max(f.at[keyRole], f.at[targetRole], f.at[requestRole], f.at[pathRole]) >= 0
}

func (f *nginxFormat) check() error {
	if !f.hasURL() {
		return errors.New("it needs $request, $request_uri or $uri, and single quotation marks so that the shell leaves those alone")
	} else if strings.HasPrefix(f.text, "log_format") || strings.HasPrefix(f.text, "'") {
		return errors.New("give only the text of the format, in one piece")
	}
	return nil
}

// readLogFormats takes in Rules.LogFormats.
func (p *Parser) readLogFormats() error {
	for _, text := range p.rules.LogFormats {
		if changes := whatToDecide(text); changes != "" {
			return errors.New("--log-format does not say which field has which role. " + changes)
		}
		f := parseNginxFormat(fromFlag, text)
		if err := f.check(); err != nil {
			return fmt.Errorf("--log-format %q: %w", text, err)
		}
		p.formats = append(p.formats, f)
	}
	return nil
}

// askNginxFormats takes the present formats, since a reload may have changed them.
func (p *Parser) askNginxFormats() {
	if p.NginxFormats == nil || len(p.roleOf) > 0 { // the operator's word comes first
		return
	}
	if texts := p.NginxFormats(); !slices.Equal(texts, p.formatsInSight) {
		p.formatsInSight = texts
		p.formats = slices.Concat(p.formats[:len(p.rules.LogFormats)], parseNginxFormats(fromSettings, texts...))
	}
}
