package branch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/sys/uptime"
)

// secondOfRequests returns a batch of 3,000 requests for a million objects, without and with its rows in the default spaces.
func secondOfRequests(random *rand.Rand) (bodies [2][]byte) {
	type row struct{ of, key string }
	var order []row
	sums, objects := map[row]*[6]uint64{}, rand.NewZipf(random, 1.01, 10, 999_999)
	for range 3000 {
		n := objects.Uint64()
		status, values := 200, [6]uint64{1, 500 + n*7919%90000}
		switch chance := random.IntN(1000); {
		case chance < 50:
			status, values = 404, [6]uint64{3: 300, 4: 1}
		case chance < 55:
			status, values = 502, [6]uint64{5: 1}
		case chance < 300:
			values = [6]uint64{1, 0, 1, values[1]}
		}
		key := objectKey(n)
		under := func(least int) string {
			if status < least {
				return fmt.Sprintf("%d/cdn%d.example/", status, n%12)
			}
			return fmt.Sprint(status, "/", key)
		}
		rows := []row{{"", key}, {"status", under(400)}, {"type", fmt.Sprint("image/x-", n%16)}}
		if values[1] == 0 {
			rows = append(rows, row{"origin", fmt.Sprintf("192.0.2.%d:443/%s", n%4, under(500))})
		}
		for _, r := range rows {
			if sums[r] == nil {
				sums[r], order = new([6]uint64), append(order, r)
			}
			for c, value := range values {
				sums[r][c] += value
			}
		}
	}
	bodies = [2][]byte{[]byte(spacesHeader), []byte("of\t" + spacesHeader)}
	for _, r := range order {
		v := sums[r]
		line := fmt.Sprintf("%s\t%d\t%d\t%d\t%d\t%d\t%d\n", r.key, v[0], v[1], v[2], v[3], v[4], v[5])
		bodies[1] = append(bodies[1], r.of+"\t"+line...)
		if r.of == "" {
			bodies[0] = append(bodies[0], line...)
		}
	}
	return bodies
}

const spacesHeader = "key\trequests\tbytes_saved\tmisses\tbytes_missed\terrors_4xx\terrors_5xx\n"

func objectKey(n uint64) string {
	return fmt.Sprintf("cdn%d.example/img/%d/item-%d.jpg", n%12, n*7919%256, n)
}

// BenchmarkSpaces gives two branches the same traffic in turns, one with the default spaces. They have two days
// behind them, and each step is five more minutes, with its checkpoint. The processor time includes the client's.
func BenchmarkSpaces(b *testing.B) {
	var clocks [2]atomic.Int64
	var nodes [2]*Node
	random, began := rand.New(rand.NewPCG(1, 2)), time.Now().Truncate(time.Hour)
	send := func(i int, after time.Duration, body []byte) {
		clocks[i].Add(int64(after))
		want(b, call(b, nodes[i], "POST", "/v1/updates", typeTSV, bytes.NewReader(body)), "200", "")
	}
	for i := range nodes {
		elapsed := func() time.Duration { return time.Duration(clocks[i].Load()) }
		nodes[i] = startAs(b, Config{
			Now:    func() time.Time { return began.Add(elapsed()) },
			Uptime: func() uptime.Reading { return uptime.Reading{Boot: "b", Elapsed: elapsed(), Steady: true} },
		})
	}
	for step := range 48 + 24 {
		for i, body := range secondOfRequests(random) {
			send(i, map[bool]time.Duration{true: time.Hour, false: 5 * time.Minute}[step < 48], body)
		}
	}
	for first := uint64(0); first < 1e6; first += 1e5 {
		body := []byte(spacesHeader)
		for n := range uint64(1e5) {
			body = fmt.Appendf(body, "%s\t1\t1\t0\t0\t0\t0\n", objectKey(first+n))
		}
		send(0, 0, body)
		send(1, 0, body)
	}
	var spent, rows [2]float64
	for b.Loop() {
		for range 30 { // short turns, since the machine's speed varies
			var seconds [10][2][]byte
			for i := range seconds {
				seconds[i] = secondOfRequests(random)
			}
			for i := range nodes {
				before := cpuSeconds(b)
				for _, bodies := range seconds {
					send(i, time.Second, bodies[i])
					rows[i] += float64(bytes.Count(bodies[i], []byte{'\n'}) - 1)
				}
				// A checkpoint may still be at work.
				for last := before; cpuSeconds(b)-last > 0.002; time.Sleep(20 * time.Millisecond) {
					last = cpuSeconds(b)
				}
				spent[i] += cpuSeconds(b) - before
			}
		}
	}
	b.ReportMetric(1000*spent[0]/float64(300*b.N), "ms/batch")
	b.ReportMetric(100*(rows[1]/rows[0]-1), "%more-rows")
	b.ReportMetric(100*(spent[1]/spent[0]-1), "%more-time")
}
