package accesslog

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// inSight returns a parser to which nginx's settings show some formats. In each, % is the combined one.
func inSight(t testing.TB, rules Rules, formats ...string) *Parser {
	p := newParser(t, rules)
	for i, format := range formats {
		formats[i] = strings.Replace(format, "%", combinedFormat, 1)
	}
	p.NginxFormats = func() []string { return formats }
	return p
}

func TestNginxsFormatSaysWhichNameIsTheHost(t *testing.T) {
	for _, c := range []struct{ format, line, host, want string }{
		{`% "$proxy_host" sn="$server_name"`, `% "origin.example" sn="shop.example"`, "", "shop.example/a"},
		{`% "$http_x_a" "$backend" sn="$server_name"`, `% "-" "origin.example" sn="shop.example"`, "", "shop.example/a"},
		{`% "$http_x_a" "${host}" sn="$server_name"`, `% "-" "blog.example" sn="shop.example"`, "", "blog.example/a"},
		{`% "$http_host" sn="$server_name"`, `% "-" sn="shop.example"`, "", "shop.example/a"},
		{`$hostname % $scheme://$host:$server_port`, `gate.example % http://intranet:80`, "", "intranet/a"},
		{`% $hostname`, `% gate.example`, "shop.example", "shop.example/a"},
		{`% host=$hostname`, `% host=gate.example`, "shop.example", "shop.example/a"},
		{`% $host`, `% blog.example`, "shop.example", "blog.example/a"},
		{`% $host host=$site`, `% blog.example host=shop.example`, "", "shop.example/a"},
		{`% $host $upstream_cache_status $upstream_response_time`, `% intranet MISS 0.001 : 0.002`, "", "intranet/a"},
		{`% $upstream_addr $proxy_host $host`, `% 10.0.0.1:80, 10.0.0.2:80 origin.example intranet`, "", "intranet/a"},
		{`% "$proxy_host" "$host" "$upstream_response_time"`, `% "origin.example" "shop.example" "0.000, 0.001"`, "", "shop.example/a"},
		{`% $server_name $proxy_host`, `% shop.example origin.example`, "", "shop.example/a"},
		{`% $proxy_host $host $sent_http_content_type`, `% origin.example intranet text/html; charset=utf-8`, "", "intranet/a"},
		{`% sn=$server_name "$proxy_host" $http_x_a`, `% sn=shop.example "origin.example" a b`, "", "shop.example/a"},
		{`% $http_x_a $host`, `% a host=b shop.example`, "", "shop.example/a"},
		{`% "$host"`, `% "192.0.2.7"`, "", "192.0.2.7/a"},
		{`{"host":"$server_addr","url":"$scheme://$host$uri$is_args$args"}`, `{"host":"10.0.0.1","url":"http://intranet/a?b"}`, "", "intranet/a?b"},
		// The line is of another format, or the format leaves the host open.
		{`% $hostname rt=$request_time`, `% shop.example`, "", "waits"},
		{`% $host`, `% http shop.example`, "", "waits"},
		{`% $host`, `% 0.003`, "", "waits"},
		{`% $upstream_addr`, `% shop.example 10.0.0.1:80`, "", "waits"},
		{`% $mine`, `% shop.example`, "", "waits"},
		{`% shop.example`, `% shop.example`, "", "waits"},
		{`% $http_x_a $host $http_x_b`, `% a evil.example shop.example -`, "", "waits"},
	} {
		got := countWith(inSight(t, Rules{Host: c.host}, c.format), strings.Replace(c.line, "%", plainRequest, 1))
		if (got.waits != nil) != (c.want == "waits") || got.waits == nil && got.requests()[c.want] != 1 {
			t.Errorf("%+v gives %+v", c, got)
		}
	}
}

func TestTheOperatorsFormatComesBeforeNginxs(t *testing.T) {
	line, formats := plainRequest+" shop.example", []string{"% $hostname", "% $host"}
	if got := countWith(inSight(t, Rules{}, formats...), line); got.waits == nil {
		t.Errorf("two formats that differ give %+v", got)
	}
	got := countWith(inSight(t, Rules{LogFormats: []string{combinedFormat + " $host"}}, formats...), line)
	if got.requests()["shop.example/a"] != 1 || got.waits != nil {
		t.Errorf("with the flag, got %+v", got)
	}
}

func TestADeclaredLineMayEndInBlanksButNotInAReturnAlone(t *testing.T) {
	rules := Rules{LogFormats: []string{`$status\t\"$request_uri\"|$host`}, Counters: []string{"requests"}}
	for line, want := range map[string]string{
		"200\t\"/a\"|shop  \r": "shop/a [1]", "200\t\"/a\"|": "/a [1]", "404\t\"/a\"|shop\r200\t\"/a\"|shop": "bad",
	} {
		if got := parse(t, rules, line); got != want {
			t.Errorf("%q gives %s", line, got)
		}
	}
}

func TestDeclarationsThatCannotWork(t *testing.T) {
	for want, rules := range map[string]Rules{
		"single quotation": {LogFormats: []string{` -  [] "" `}},
		"only the text":    {LogFormats: []string{`log_format main '$request'`}},
		"host=vhost":       {Fields: []string{"site=vhost"}},
		"one for each":     {Fields: []string{"host=a", "host=b"}},
		"--pattern":        {Fields: []string{"host=a"}, Pattern: "(?P<url>.*)"},
	} {
		rules.Counters = []string{"requests"}
		if err := rules.Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: %v, want %q", rules, err, want)
		}
	}
}

// modelFields has pieces of a log_format, each with some of its values. @ is the request's host.
var modelFields = [][]string{
	{"$host", "@"}, {`"$host"`, `"@"`}, {"$hostname", "gate.example"}, {"$proxy_host", "origin.example", "-"},
	{"sn=$server_name", "sn=www.example"}, {"$scheme", "http", "https"}, {"$ssl_protocol", "TLSv1.3", "-"},
	{"$request_time", "0.004"}, {"$upstream_cache_status", "HIT", "MISS", "-"},
	{"$upstream_addr", "-", "10.0.0.1:80", "10.0.0.1:80, 10.0.0.2:80", "origin.example : 10.0.0.2:80"},
	{"$upstream_response_time", "-", "0.001", "0.001, 0.002", "0.001 : 0.002"},
	{`"$http_x_forwarded_for"`, `"-"`, `"192.0.2.7, 192.0.2.8"`, `"proxy.example"`},
	{`"$upstream_status"`, `"-"`, `"200"`, `"502, 200"`, `"404 : 200"`},
	{"$http_x_note", "-", "a", "a b", "evil.example HIT", "host=evil.example"},
}

func TestAnyDeclaredFormatGivesTheTrueHost(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		pieces := [][]string{modelFields[r.IntN(2)]}
		for _, i := range r.Perm(len(modelFields) - 2)[:r.IntN(6)] {
			pieces = slices.Insert(pieces, r.IntN(len(pieces)+1), modelFields[2+i])
		}
		format := combinedFormat
		for _, piece := range pieces {
			format += " " + piece[0]
		}
		p := newParser(t, Rules{LogFormats: []string{format}, Counters: []string{"requests"}})
		for range 12 {
			host, line := []string{"shop.example", "intranet", "10.0.0.7"}[r.IntN(3)], plainRequest
			for _, piece := range pieces {
				line += " " + strings.Replace(piece[1+r.IntN(len(piece)-1)], "@", host, 1)
			}
			// Beside a header with no quotation marks, a list may leave two readings.
			got := countWith(p, line)
			mayDoubt := strings.Contains(format, "$http_x_note") && (strings.Contains(line, ", ") || strings.Contains(line, " : "))
			if got.requests()[host+"/a"] != 1 && !(mayDoubt && got.causes != nil) {
				t.Errorf("seed %d: by %s the line %s gives %+v", seed, format, line, got)
			}
		}
	}
}

func FuzzLogFormat(f *testing.F) {
	f.Add(combinedFormat+` $a $host "$hostname"`, plainRequest+` a b c "d"`)
	f.Add(`$a $b $c $d $e $f $request_uri $g $h|`, strings.Repeat("/a ", 2000))
	f.Fuzz(func(t *testing.T, format, line string) {
		p := inSight(t, Rules{}, format)
		got, want := slices.Collect(p.Records([]byte(line))), slices.Collect(newParser(t, Rules{}).Records([]byte(line)))
		if !slices.EqualFunc(got, want, func(a, b Record) bool { return a.End == b.End }) {
			t.Errorf("the format makes %d records of %d", len(got), len(want))
		}
		p.Describe()
		if p.Settle() != nil && len(got) == 0 {
			t.Error("nothing waits")
		}
	})
}

func BenchmarkNginxFormat(b *testing.B) {
	lines := []byte(strings.Repeat(plainRequest+" host=shop.example HIT\n", 1000))
	for name, formats := range map[string][]string{"unknown": nil, "known": {"% host=$host $upstream_cache_status"}} {
		b.Run(name, func(b *testing.B) {
			p := inSight(b, Rules{}, formats...)
			for b.Loop() {
				for range p.Records(lines) {
				}
			}
		})
	}
}
