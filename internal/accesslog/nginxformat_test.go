package accesslog

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const plainFormat = `$remote_addr - $remote_user [$time_local] "$request" $status $body_bytes_sent "$http_referer" "$http_user_agent"`

func TestNginxsFormatSaysWhichNameIsTheHost(t *testing.T) {
	for _, c := range []struct{ format, line, host, want string }{
		{`% "$proxy_host" sn="$server_name"`, `% "origin.example" sn="shop.example"`, "", "shop.example/a"},
		{`% "$http_x_a" "$backend" sn="$server_name"`, `% "-" "origin.example" sn="shop.example"`, "", "shop.example/a"},
		{`% "$http_x_a" "${host}" sn="$server_name"`, `% "-" "blog.example" sn="shop.example"`, "", "blog.example/a"},
		{`% "$http_host" sn="$server_name"`, `% "-" sn="shop.example"`, "", "shop.example/a"},
		{`$hostname % $scheme://$host:$server_port`, `gate.example % http://intranet:80`, "", "intranet/a"},
		{`% $hostname`, `% gate.example`, "shop.example", "shop.example/a"},
		{`% $host`, `% blog.example`, "shop.example", "blog.example/a"},
		{`% $host host=$site`, `% blog.example host=shop.example`, "", "shop.example/a"},
		{`% $host $upstream_cache_status $upstream_response_time`, `% intranet MISS 0.001 : 0.002`, "", "intranet/a"},
		{`% $upstream_addr $proxy_host $host`, `% 10.0.0.1:80, 10.0.0.2:80 origin.example intranet`, "", "intranet/a"},
		{`% "$proxy_host" "$host" "$upstream_response_time"`, `% "origin.example" "shop.example" "0.000, 0.001"`, "", "shop.example/a"},
		{`% $server_name $proxy_host`, `% shop.example origin.example`, "", "shop.example/a"},
		{`% $proxy_host $host $sent_http_content_type`, `% origin.example intranet text/html; charset=utf-8`, "", "intranet/a"},
		{`% sn=$server_name "$proxy_host" $http_x_a`, `% sn=shop.example "origin.example" a b`, "", "shop.example/a"},
		// The host's place is unsure, or the line is of another format.
		{`% $http_x_a $host`, `% a b shop.example`, "", "shop.example/a"},
		{`% $hostname rt=$request_time`, `% shop.example`, "", "shop.example/a"},
		{`% $host`, `% http shop.example`, "", "shop.example/a"},
		{`% $upstream_addr`, `% shop.example 10.0.0.1:80`, "", "shop.example/a"},
		{`% "$host"`, `% "192.0.2.7"`, "", "/a"},
	} {
		p := newParser(t, Rules{Host: c.host})
		p.NginxFormats = func() []string { return []string{strings.Replace(c.format, "%", plainFormat, 1)} }
		if got := slices.Collect(p.Records([]byte(strings.Replace(c.line, "%", plainRequest, 1))))[0]; got.Key != c.want {
			t.Errorf("%+v has the key %q (%v)", c, got.Key, got.Cause)
		}
	}
}

// A modelField is a piece of a log_format, with some of its values and a pattern for all that it can have.
type modelField struct {
	format string
	all    string
	values []string // @ is the request's host
}

const modelWord = `[^ "]+(?:(?:, | : )[^ "]+)*`

var modelFields = []modelField{
	{"$host", `[^ ":A-Z]+`, []string{"@"}},
	{`"$host"`, `"[^ ":A-Z]+"`, []string{`"@"`}},
	{"$hostname", modelWord, []string{"gate.example"}},
	{"$proxy_host", modelWord, []string{"origin.example", "-"}},
	{"sn=$server_name", `sn=\S+`, []string{"sn=www.example"}},
	{"$scheme", `https?`, []string{"http", "https"}},
	{"$ssl_protocol", `TLS\S+|-`, []string{"TLSv1.3", "-"}},
	{"$request_time", `[\d.]+`, []string{"0.004"}},
	{"$upstream_cache_status", `[A-Z]+|-`, []string{"HIT", "MISS", "-"}},
	{"$upstream_addr", modelWord, []string{"-", "10.0.0.1:80", "10.0.0.1:80, 10.0.0.2:80", "10.0.0.1:80 : 10.0.0.2:80"}},
	{"$upstream_response_time", `[\d.-]+(?:(?:, | : )[\d.-]+)*`, []string{"-", "0.001", "0.001, 0.002", "0.001 : 0.002"}},
	{`"$http_x_forwarded_for"`, `"[^"]*"`, []string{`"-"`, `"192.0.2.7, 192.0.2.8"`, `"proxy.example"`}},
	{`"$upstream_status"`, `"[\d, :-]+"`, []string{`"-"`, `"200"`, `"502, 200"`, `"404 : 200"`}},
	{"$http_x_note", modelWord, []string{"-", "-", "-", "a", "a b"}},
}

type modelFormat []modelField

func (m modelFormat) join(start string, piece func(modelField) string) string {
	for _, f := range m {
		start += " " + piece(f)
	}
	return start
}

// edited returns the format with a field added, dropped or moved.
func (m modelFormat) edited(r *rand.Rand) modelFormat {
	f := modelFields[r.IntN(len(modelFields))]
	rest := slices.DeleteFunc(slices.Clone(m), func(g modelField) bool { return g.format == f.format })
	if len(rest) < len(m) && r.IntN(2) == 0 {
		return rest
	}
	return slices.Insert(rest, r.IntN(len(rest)+1), f)
}

func TestAFormatGivesTheTrueHostOrLeavesTheGuess(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		pick := func(from ...string) string { return from[r.IntN(len(from))] }
		present := modelFormat{modelFields[r.IntN(2)]}
		for range r.IntN(5) {
			present = present.edited(r)
		}
		other := present.edited(r)
		if r.IntN(3) == 0 {
			other = other.edited(r)
		}
		format := present.join("", func(f modelField) string { return f.format })
		canWrite := regexp.MustCompile(present.join("^", func(f modelField) string { return "(?:" + f.all + ")" }) + "$")
		p, guesser := newParser(t, Rules{}), newParser(t, Rules{})
		p.NginxFormats = func() []string { return []string{plainFormat + format} }
		for i := range 12 {
			host, by, isOther := pick("shop.example", "blog.example", "intranet"), present, uint64(i/6) == seed%2
			if isOther {
				by = other
			}
			line := strings.ReplaceAll(by.join("", func(f modelField) string { return pick(f.values...) }), "@", host)
			got := slices.Collect(p.Records([]byte(plainRequest + line)))[0].Key
			guess := slices.Collect(guesser.Records([]byte(plainRequest + line)))[0].Key
			if !strings.Contains(line, host) {
				host = ""
			}
			mayGuess := isOther || host == "" || strings.Contains(line, " a b")
			if host == "" && strings.Contains(line, " sn=") {
				host = "www.example"
			}
			isTwin := isOther && canWrite.MatchString(line) // no reader can tell that from a line of the present format
			if got != host+"/a" && !(mayGuess && got == guess) && !isTwin {
				t.Errorf("seed %d: by%s the line%s has the key %q, and the guess is %q", seed, format, line, got, guess)
			}
		}
	}
}

func FuzzNginxFormat(f *testing.F) {
	f.Add(plainFormat+` $a $host "$hostname"`, plainRequest+` a b c "d"`)
	f.Fuzz(func(t *testing.T, format, line string) {
		p := newParser(t, Rules{})
		p.NginxFormats = func() []string { return []string{format} }
		got, want := slices.Collect(p.Records([]byte(line))), slices.Collect(newParser(t, Rules{}).Records([]byte(line)))
		if !slices.EqualFunc(got, want, func(a, b Record) bool { return a.End == b.End }) {
			t.Errorf("the format makes %d records of %d", len(got), len(want))
		}
	})
}

func BenchmarkNginxFormat(b *testing.B) {
	lines := []byte(strings.Repeat(plainRequest+" shop.example HIT\n", 1000))
	for name, formats := range map[string][]string{"unknown": nil, "known": {plainFormat + " $host $upstream_cache_status"}} {
		b.Run(name, func(b *testing.B) {
			p := newParser(b, Rules{})
			p.NginxFormats = func() []string { return formats }
			for b.Loop() {
				for range p.Records(lines) {
				}
			}
		})
	}
}
