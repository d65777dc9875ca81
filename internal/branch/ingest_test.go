package branch

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/sys/adminsocket"
	"github.com/fernway/treetop/internal/transport/httpapi"
	"github.com/fernway/treetop/internal/transport/pki"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start runs a branch that has no coordinator, until the test ends.
func start(t testing.TB) *Node { return startWith(t, 0) }

func startWith(t testing.TB, memoryKeys int) *Node { return startAs(t, Config{MemoryKeys: memoryKeys}) }

func startAs(t testing.TB, config Config) *Node {
	authority, err := pki.Init(t.TempDir())
	check(t, err)
	path, err := authority.Issue("b1", pki.DefaultLifetime)
	check(t, err)
	identity, err := pki.Load(path)
	check(t, err)
	config.Dir, config.Identity, config.HTTP = t.TempDir(), identity, httpapi.Config{Addr: "127.0.0.1:0"}
	n, err := Open(config)
	check(t, err)
	done := make(chan error)
	go func() { done <- n.Run(t.Context()) }()
	t.Cleanup(func() {
		http.DefaultClient.CloseIdleConnections()
		check(t, <-done)
	})
	return n
}

// call returns a reply as its status, any Retry-After, and its body.
func call(t testing.TB, n *Node, method, path, mediaType string, body io.Reader) string {
	t.Helper()
	request, err := http.NewRequest(method, n.URL()+path, body)
	check(t, err)
	request.Header.Set("Content-Type", mediaType)
	reply, err := adminsocket.Follow(http.DefaultTransport).RoundTrip(request)
	check(t, err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	check(t, err)
	return fmt.Sprintf("%d %s %s", reply.StatusCode, reply.Header.Get("Retry-After"), text)
}

func post(t testing.TB, n *Node, query, tsv string) string {
	t.Helper()
	return call(t, n, "POST", "/v1/updates"+query, typeTSV, strings.NewReader(tsv))
}

func want(t testing.TB, got, status, part string) {
	t.Helper()
	if !strings.HasPrefix(got, status) || !strings.Contains(got, part) {
		t.Fatalf("got %s, want %s with %s", got, status, part)
	}
}

const oneUpdate = "key\trequests\n/a\t1\n"

func TestNumberedBatchesApplyOnce(t *testing.T) {
	n := start(t)
	want(t, post(t, n, "?producer=p&batch=1", oneUpdate), "200", `"seq":1,"duplicate":false`)
	want(t, post(t, n, "", oneUpdate), "200", `"seq":2,"duplicate":false`)
	want(t, post(t, n, "?producer=p&batch=1", oneUpdate), "200", `"seq":2,"duplicate":true`)
	want(t, post(t, n, "?producer=p&batch=3", oneUpdate), "409", `"expected_batch":2`)
	want(t, post(t, n, "?producer=p&batch=3", oneUpdate), "409", `"epoch":"`)
	want(t, post(t, n, "?producer=p&batch=2", "key\trequests\n"), "200", `"seq":3`)
	want(t, call(t, n, "POST", "/v1/updates", "Application/JSON; charset=utf-8", strings.NewReader(`{"updates":[{"key":"/a","requests":1}]}`)), "200", `"seq":4`)
	want(t, call(t, n, "GET", "/v1/producers/p", "", nil), "200", `{"expected_batch":3}`)
	want(t, call(t, n, "GET", "/v1/producers/new", "", nil), "200", `{"expected_batch":1}`)

	backup := strings.TrimPrefix(call(t, n, "GET", "/v1/backup", "", nil), "200  ")
	if report, err := store.Restore(vfs.Default, t.TempDir(), strings.NewReader(backup)); err != nil || report.Seq != 4 {
		t.Errorf("the backup holds %+v, %v", report, err)
	}
}

func TestABadBatchChangesNothing(t *testing.T) {
	t.Parallel()
	n := start(t)
	want(t, post(t, n, "", "key\trequests\n/full\t1125899906842623\n"), "200", `"seq":1`)
	const numbered = "?producer=p&batch=1"
	want(t, post(t, n, numbered, oneUpdate+"/b\tmany\n"+strings.Repeat("/c\t1\n", 1<<20)), "400", "line 3")
	want(t, post(t, n, numbered, oneUpdate+"/full\t1\n"), "400", "2^50")
	want(t, post(t, n, "?producer=p", oneUpdate), "400", "both producer and batch")
	want(t, post(t, n, "?producer=&batch=1", oneUpdate), "400", "producer's name")
	want(t, post(t, n, "?producer=p&batch=0", oneUpdate), "400", "from 1")
	want(t, post(t, n, "?producr=p&batch=1", oneUpdate), "400", "unknown parameter")
	want(t, call(t, n, "POST", "/v1/updates", "application/x-www-form-urlencoded", strings.NewReader(oneUpdate)), "415", typeTSV)

	row := strings.Repeat("k", 2045) + "\t1\n"
	largest := (oneUpdate + strings.Repeat(row, maxBody/len(row)-1) + strings.Repeat("\n", len(row)))[:maxBody]
	want(t, post(t, n, numbered, largest+"\n"), "413", "32 MiB")
	ofUnknownLength := io.MultiReader(strings.NewReader(largest + "\n"))
	want(t, call(t, n, "POST", "/v1/updates"+numbered, typeTSV, ofUnknownLength), "413", "32 MiB")
	want(t, post(t, n, numbered, largest), "200", `"seq":2,"duplicate":false`)
}

func TestOverloadIsRefusedUntilItPasses(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	n := start(t)
	awaitIntake := func(holds func(int64) bool) {
		for deadline := time.Now().Add(time.Minute); !holds(n.intake.Load()); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the intake stays at %d", n.intake.Load())
			}
		}
	}
	// A sender announces the largest body, sends whole lines of it, and stalls.
	ctx, hangUp := context.WithCancel(t.Context())
	stalled, feed := io.Pipe()
	request, err := http.NewRequestWithContext(ctx, "POST", n.URL()+"/v1/updates", stalled)
	check(t, err)
	request.ContentLength = maxBody
	request.Header.Set("Content-Type", typeTSV)
	go http.DefaultClient.Do(request)
	io.WriteString(feed, oneUpdate+strings.Repeat("/a\t1\n", 10000))
	awaitIntake(func(bytes int64) bool { return bytes >= maxBody })

	large := oneUpdate + strings.Repeat("\n", intakeLimit-maxBody)
	want(t, post(t, n, "", large), "429 1", "again")
	want(t, post(t, n, "", oneUpdate), "200", `"seq":1`)
	hangUp()
	feed.Close()
	awaitIntake(func(bytes int64) bool { return bytes == 0 })
	want(t, post(t, n, "", large), "200", `"seq":2`)
}

// bodies returns batches of Zipf-distributed 80-byte keys.
func bodies(mediaType string, count, updates int) (all [][]byte) {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.05, 1, 5_000_000)
	for range count {
		body, row, end := []byte("key\trequests\tbytes_saved"), "\n/%079d\t1\t%d", ""
		if mediaType == typeJSON {
			body, row, end = []byte(`{"updates":[`), `{"key":"/%079d","requests":1,"bytes_saved":%d},`, "]}"
		}
		for range updates {
			body = fmt.Appendf(body, row, zipf.Uint64(), zipf.Uint64())
		}
		all = append(all, append(bytes.TrimSuffix(body, []byte(",")), end...))
	}
	return all
}

var formats = map[string]string{"tsv": typeTSV, "json": typeJSON}

func BenchmarkDecode(b *testing.B) {
	const updates = 300
	for name, mediaType := range formats {
		b.Run(name, func(b *testing.B) {
			decode, _ := chooseDecoder(http.Header{"Content-Type": {mediaType}})
			body, counters := bodies(mediaType, 1, updates)[0], []string{"requests", "bytes_saved"}
			b.ReportAllocs()
			for b.Loop() {
				_, err := decode(bytes.NewReader(body), counters, func(item.Space, []byte, []uint64) error { return nil })
				check(b, err)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*updates), "ns/update")
		})
	}
}

func cpuSeconds(b *testing.B) float64 {
	var usage syscall.Rusage
	check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// BenchmarkIngest has one client send synced batches over HTTP. Its CPU time includes the client's.
func BenchmarkIngest(b *testing.B) {
	for name, mediaType := range formats {
		for _, load := range []struct {
			name    string
			updates int
			pause   time.Duration
		}{{"peak", 10_000, 0}, {"reference", 300, 100 * time.Millisecond}} {
			b.Run(name+"/"+load.name, func(b *testing.B) {
				n, all, sent := start(b), bodies(mediaType, 100, load.updates), 0
				before, started := cpuSeconds(b), time.Now()
				for b.Loop() {
					want(b, call(b, n, "POST", "/v1/updates", mediaType, bytes.NewReader(all[sent%len(all)])), "200", "")
					sent++
					time.Sleep(time.Until(started.Add(time.Duration(sent) * load.pause)))
				}
				b.ReportMetric(float64(sent*load.updates)/b.Elapsed().Seconds(), "updates/s")
				b.ReportMetric(100*(cpuSeconds(b)-before)/b.Elapsed().Seconds(), "%core")
			})
		}
	}
}

func TestNewProducersAreRefusedBeforeCoordinatorsWouldRefuseTheBranch(t *testing.T) {
	n := start(t)
	name := func(i int) string { return fmt.Sprint(strings.Repeat("é", 120), i) }
	send := func(i, batch int) string {
		return post(t, n, fmt.Sprintf("?producer=%s&batch=%d", name(i), batch), oneUpdate)
	}
	known := 0
	for known < 200 && strings.HasPrefix(send(known, 1), "200") {
		known++
	}
	want(t, send(known, 1), "507", "reuse their names")
	want(t, send(0, 2), "200", "")
	want(t, post(t, n, "", oneUpdate), "200", "")
	check(t, n.store.Owe(map[string]uint64{name(known): 1}))
	want(t, send(known, 1), "200", "")
}

// A shipper gives up for good on a batch that is refused for its content.
func TestABodyThatIsCutShortMayBeSentAgain(t *testing.T) {
	n := start(t)
	conn, err := net.Dial("tcp", strings.TrimPrefix(n.URL(), "http://"))
	check(t, err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "POST /v1/updates HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/tab-separated-values\r\nContent-Length: 1000\r\n\r\n%s", oneUpdate)
	check(t, errors.Join(err, conn.(*net.TCPConn).CloseWrite()))
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	check(t, err)
	defer reply.Body.Close()
	if problem := (client.Problem{Status: reply.StatusCode}); !problem.Temporary() {
		t.Errorf("got %s", reply.Status)
	}
}

func TestACounterThatABatchCallsPartialIsLeftOut(t *testing.T) {
	n := start(t)
	for _, partial := range []string{"", "requests"} {
		request, err := http.NewRequest("POST", n.URL()+"/v1/updates", strings.NewReader("key\trequests\n/a\t1\n"))
		check(t, err)
		request.Header = http.Header{"Content-Type": {typeTSV}, client.PartialHeader: {partial}}
		reply, err := http.DefaultClient.Do(request)
		check(t, err)
		reply.Body.Close()
	}
	if gap := n.store.Pin().Coverage().Omission(0); gap.LeftOut != (item.Span{2, 2}) || gap.Named != (item.Span{1, 1}) {
		t.Errorf("requests have the gap %+v", gap)
	}
}
