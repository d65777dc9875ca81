//go:build e2e

package shipping

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/lab/cachetest"
)

// Each log has keys of its own, and line n is a hit of n bytes. So an answer's requests say how many
// of a log's lines it has counted, and its bytes say which.
const keysPerLog = 40

func keyOf(log string, key int) string { return fmt.Sprintf("shop.example/%s/%02d", log, key) }

// An accessLog is a spool or a followed log, with the cache that writes it.
type accessLog struct {
	name, path string
	site       *site
	shipper    *process
	// counted is a number of lines that some answer has shown the shipper to have read.
	counted atomic.Int64
	// disturbedAt is the number of lines at the last rotation or start of the shipper.
	disturbedAt, rotations int

	mu    sync.Mutex
	file  *os.File
	keys  *rand.Zipf
	lines int
}

func (l *accessLog) isSpool() bool { return strings.HasSuffix(l.path, ".spool") }

func (l *accessLog) written() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lines
}

// settled reports whether the shipper has got past its start and the last rotation. Until then
// the other of the two would make a rotation under a stopped shipper, which may be a gap.
func (l *accessLog) settled() bool { return int(l.counted.Load()) > l.disturbedAt }

func (l *accessLog) line(key, size int, at time.Time) string {
	host, path, _ := strings.Cut(keyOf(l.name, key), "/")
	if l.isSpool() {
		return cachetest.NginxHit(at, host, "/"+path, size)
	}
	return fmt.Sprintf("192.0.2.1 - - [%s] \"GET /%s HTTP/1.1\" 200 %d \"-\" \"curl\" host=%s cache=HIT\n",
		at.Format("02/Jan/2006:15:04:05 -0700"), path, size, host)
}

func (f *fleet) write(l *accessLog, lines int, dated time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := event{Kind: "write", Began: time.Now(), Branch: l.site.name, Subject: l.name, Dated: dated}
	var text []byte
	for range lines {
		key := int(l.keys.Uint64())
		l.lines++
		e.Keys, text = append(e.Keys, key), append(text, l.line(key, l.lines, dated)...)
	}
	_, err := l.file.Write(text)
	f.check(err)
	f.record.add(e)
}

func (l *accessLog) open() (err error) {
	l.file, err = os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	return err
}

// rotate does as logrotate does with delaycompress. The cache goes on in the renamed file for a moment.
func (f *fleet) rotate(l *accessLog) {
	defer f.fault("rotate", l.name)()
	for n := l.rotations; n >= 2; n-- {
		f.check(os.Rename(fmt.Sprint(l.path, ".", n, ".gz"), fmt.Sprint(l.path, ".", n+1, ".gz")))
	}
	l.rotations++
	if l.rotations > 1 {
		text, err := os.ReadFile(l.path + ".1")
		f.check(err)
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		_, err = packer.Write(text)
		f.check(errors.Join(err, packer.Close(), os.WriteFile(l.path+".2.gz", packed.Bytes(), 0o644), os.Remove(l.path+".1")))
	}
	f.check(os.Rename(l.path, l.path+".1"))
	f.check(os.WriteFile(l.path, nil, 0o644))
	time.Sleep(100 * time.Millisecond)
	l.mu.Lock()
	defer l.mu.Unlock()
	f.check(errors.Join(l.file.Close(), l.open()))
	l.disturbedAt = l.lines
}

// loseAFile has the cache fill a whole file that is then deleted. The shipper must be stopped.
func (f *fleet) loseAFile(l *accessLog) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	f.check(errors.Join(l.file.Close(), os.Rename(l.path, fmt.Sprint(l.path, now.Format("-20060102-"), now.UnixMilli()))))
	f.check(os.WriteFile(l.path, []byte(strings.Repeat(l.line(0, 1, now), 500)), 0o644))
	f.check(errors.Join(os.Remove(l.path), l.open()))
	f.record.add(event{Kind: "lose", Began: now, Branch: l.site.name, Subject: l.name, Dated: now})
}
