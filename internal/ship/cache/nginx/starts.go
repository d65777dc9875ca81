package nginx

import (
	"io"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	crossplane "github.com/nginxinc/nginx-go-crossplane"

	"github.com/fernway/treetop/internal/ship/cache"
)

// An nginxStart says where an nginx finds its files.
type nginxStart struct {
	// root leads to the files that it sees. It is "" unless it is in a container.
	root, settings string
	// prefixes are the folders from which its relative paths may start.
	prefixes []string
	// process is its master's folder in /proc, or "".
	process string
}

var (
	mastersProgram  = regexp.MustCompile(`^nginx: master process ([^\s\x00]+)`)
	mastersPrefix   = regexp.MustCompile(` -p ?([^\s\x00]+)`)
	mastersSettings = regexp.MustCompile(` -c ?([^\s\x00]+)`)
	// usualPrefixes are those that Debian, nginx.org, Alpine, and the sources of nginx and OpenResty build in.
	usualPrefixes = []string{"/usr/share/nginx", "/etc/nginx", "/var/lib/nginx", "/usr/local/nginx", "/usr/local/openresty/nginx"}
)

// starts returns the ways in which the packaged nginx, and each that is seen to run, may have started.
func starts(m cache.Machine) []nginxStart {
	all := nginxStart{prefixes: usualPrefixes}.from(m.Root+Settings, "")
	for _, process := range cache.ProcessesOf("nginx") {
		command, _ := os.ReadFile(process + "/cmdline") // it may have ended
		program := mastersProgram.FindSubmatch(command)
		if program == nil {
			continue
		}
		var root, given string
		if _, err := os.Stat(process + "/root"); err == nil && !cache.IsSameFile(process+"/root", "/") {
			root = process + "/root"
		}
		prefixes := append(slices.Clone(usualPrefixes), filepath.Join("/", string(program[1]), "../.."))
		if match := mastersPrefix.FindSubmatch(command); match != nil {
			folder, _ := os.Readlink(process + "/cwd") // another user's is hidden
			prefixes = []string{under(folder, string(match[1]))}
		}
		if match := mastersSettings.FindSubmatch(command); match != nil {
			given = string(match[1])
		}
		all = append(all, nginxStart{root: root, prefixes: prefixes, process: process}.from(Settings, given)...)
	}
	return all
}

// from returns a start for each place that a given file of settings may be in. With none given, it is built in.
func (n nginxStart) from(packaged, given string) (all []nginxStart) {
	var files []string
	if given == "" {
		files, given = []string{packaged}, "conf/nginx.conf"
	}
	for _, prefix := range n.prefixes {
		files = append(files, under(prefix, given))
	}
	for _, n.settings = range slices.Compact(files) {
		all = append(all, n)
	}
	return all
}

func under(folder, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(folder, path)
}

// names reports whether a path in the settings leads to a log.
func (n nginxStart) names(named, log string) bool {
	return slices.ContainsFunc(n.prefixes, func(prefix string) bool {
		path := n.root + under(prefix, named)
		return cache.IsSameFile(path, log) || n.root == "" && cache.FollowLinks(path) == cache.FollowLinks(log)
	})
}

// readable returns the settings, less the files that cannot be read, such as one with a secret.
func (n nginxStart) readable() (all crossplane.Directives) {
	parsed, err := crossplane.Parse(n.settings, &crossplane.ParseOptions{
		SkipDirectiveContextCheck: true, SkipDirectiveArgsCheck: true,
		Open: func(path string) (io.ReadCloser, error) {
			var text []byte
			if info, err := os.Stat(n.root + path); err == nil && info.Mode().IsRegular() {
				text, _ = os.ReadFile(n.root + path)
			}
			return io.NopCloser(strings.NewReader(forCrossplane(string(text)))), nil
		},
		Glob: func(pattern string) (paths []string, _ error) {
			found, err := filepath.Glob(n.root + pattern)
			for _, path := range found {
				if !strings.HasPrefix(filepath.Base(path), ".") {
					paths = append(paths, strings.TrimPrefix(path, n.root))
				}
			}
			return paths, err
		},
	})
	if err != nil {
		return nil
	}
	for _, file := range parsed.Config {
		all = append(all, file.Parsed...)
	}
	return all
}

func delayIn(block crossplane.Directives, isLog func(named string) bool) (longest time.Duration) {
	for _, d := range block {
		longest = max(longest, delayIn(d.Block, isLog))
		if d.Directive != "access_log" || len(d.Args) < 3 || !isLog(d.Args[0]) {
			continue
		}
		var delay time.Duration
		for _, arg := range d.Args[2:] {
			if text, ok := strings.CutPrefix(arg, "flush="); ok {
				delay = nginxTime(text)
				break
			} else if strings.HasPrefix(arg, "buffer=") || strings.HasPrefix(arg, "gzip") {
				delay = math.MaxInt64
			}
		}
		longest = max(longest, delay)
	}
	return longest
}

var nginxTimePart = regexp.MustCompile(`(\d+)(ms|[smhdw])?`)

// nginxTime reads a time such as 500ms, 30 or 1h30m.
func nginxTime(text string) (total time.Duration) {
	units := map[string]time.Duration{
		"ms": time.Millisecond, "": time.Second, "s": time.Second, "m": time.Minute, "h": time.Hour, "d": 24 * time.Hour, "w": 7 * 24 * time.Hour,
	}
	for _, part := range nginxTimePart.FindAllStringSubmatch(text, -1) {
		n, _ := strconv.Atoi(part[1]) // nginx refuses one that is too large
		total += time.Duration(n) * units[part[2]]
	}
	return total
}
