package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/oracle"
	"github.com/fernway/treetop/internal/lab/workload"
)

// A run on many hosts does not check its answers, since all hosts would wait for
// that. It writes a record from which one machine can check them afterwards: the
// answers, and when each branch acknowledged each batch. The batches themselves
// follow from the seed.
//
// A record is lines of JSON, compressed with zstd. It grows by a chunk every
// chunkEvery, so a run that is cut short loses only its last seconds.
const chunkEvery = 5 * time.Second

// A recordHead is a record's first line.
type recordHead struct {
	Fleet FleetReport
	Sites []launch.Site
}

// A chunk is each later line: what has happened since the one before.
type chunk struct {
	Events []event
	// Acks has, for each branch, the milliseconds from each acknowledgement to the next.
	Acks  [][]int64
	Hosts hostsState
}

// An event is the start of a phase, an exchange in it, or its end.
type event struct {
	Start    *phaseEdge        `json:",omitempty"`
	Exchange *recordedExchange `json:",omitempty"`
	End      *phaseEdge        `json:",omitempty"`
}

type phaseEdge struct {
	Name, Phase string
	Hour        int
	At          time.Time
	Readings    []Reading
}

// A recordedExchange has the fields of an exchange.
type recordedExchange struct {
	Class           string
	Question        client.Question
	Asker           operators.Asker
	InRush, Refused bool
	Due, Sent, Done time.Time
	Answer          *client.Answer
	Error           string
	Cases           []recordedCase
}

// A recordedCase gives its spans in a form that compresses well. Steps has the
// distance of each named snapshot from that branch's last in the record.
type recordedCase struct {
	oracle.Case
	Starts []uint64
	Steps  []int64
}

// A recorder writes a record.
type recorder struct {
	hub     *hub
	file    *os.File
	stream  *zstd.Encoder
	stop    context.CancelFunc
	writing sync.WaitGroup
	err     error
	// For each branch, seqs has the last snapshot that was written, acks the number of acknowledgements, and lastAck the last one.
	seqs    []uint64
	acks    []int
	lastAck []int64

	mu     sync.Mutex
	events []event
}

func startRecorder(path string, h *hub, head recordHead) (*recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	n := len(head.Sites)
	r := &recorder{hub: h, file: file, seqs: make([]uint64, n), acks: make([]int, n), lastAck: make([]int64, n)}
	// The long window lets an answer borrow its keys from the last answer about the same view.
	r.stream, err = zstd.NewWriter(file, zstd.WithWindowSize(128<<20), zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	r.write(head)
	var ctx context.Context
	ctx, r.stop = context.WithCancel(context.Background())
	r.writing.Go(func() {
		for more := true; more; {
			more = sleepUntil(ctx, time.Now().Add(chunkEvery))
			r.writeChunk()
		}
	})
	return r, nil
}

func (r *recorder) close() error {
	r.stop()
	r.writing.Wait()
	return errors.Join(r.err, r.stream.Close(), r.file.Close())
}

func (r *recorder) write(line any) {
	r.err = cmp.Or(r.err, json.NewEncoder(r.stream).Encode(line), r.stream.Flush())
}

func (r *recorder) note(e event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.events = append(r.events, e)
}

func edgeOf(p *Phase, at time.Time, readings []Reading) *phaseEdge {
	return &phaseEdge{p.Name, p.text, p.hour, at, readings}
}

func (e *exchange) recorded() *recordedExchange {
	r := &recordedExchange{
		Class: e.class, Question: e.question, Asker: e.asker, InRush: e.inRush, Refused: errors.Is(e.err, errRefused),
		Due: e.due, Sent: e.sent, Done: e.done, Answer: e.answer,
	}
	if e.err != nil {
		r.Error = e.err.Error()
	}
	for _, c := range e.cases {
		if c.Answer == e.answer {
			c.Answer = nil
		}
		r.Cases = append(r.Cases, recordedCase{Case: c})
	}
	return r
}

// exchange undoes recorded and writeChunk. seqs has each branch's last snapshot in the record.
func (r *recordedExchange) exchange(seqs []uint64) *exchange {
	e := &exchange{class: r.Class, question: r.Question, asker: r.Asker, inRush: r.InRush, due: r.Due, sent: r.Sent, done: r.Done, answer: r.Answer}
	if r.Refused {
		e.err = errRefused
	} else if r.Error != "" {
		e.err = errors.New(r.Error)
	}
	for _, c := range r.Cases {
		c.Answer, c.Snapshots.Spans = cmp.Or(c.Answer, r.Answer), make([]oracle.Span, len(seqs))
		for b, named := range c.Snapshots.Named {
			if named {
				seqs[b] += uint64(c.Steps[0])
				c.Snapshots.Spans[b] = oracle.Span{Since: c.Starts[0], Seq: seqs[b]}
				c.Starts, c.Steps = c.Starts[1:], c.Steps[1:]
			}
		}
		e.cases = append(e.cases, c.Case)
	}
	return e
}

func (r *recorder) writeChunk() {
	r.mu.Lock()
	c := chunk{Events: r.events}
	r.events = nil
	r.mu.Unlock()
	for _, e := range c.Events {
		if e.Exchange == nil {
			continue
		}
		for i := range e.Exchange.Cases {
			recorded := &e.Exchange.Cases[i]
			for b, span := range recorded.Snapshots.Spans {
				if recorded.Snapshots.Named[b] {
					recorded.Starts, recorded.Steps = append(recorded.Starts, span.Since), append(recorded.Steps, int64(span.Seq-r.seqs[b]))
					r.seqs[b] = span.Seq
				}
			}
		}
	}
	c.Acks, c.Hosts = r.hub.acknowledgedAfter(r.acks), r.hub.state()
	for b, times := range c.Acks {
		r.acks[b] += len(times)
		for i, t := range times {
			times[i], r.lastAck[b] = t-r.lastAck[b], t
		}
	}
	r.write(c)
}

// A record is one that has been read.
type record struct {
	recordHead
	phases       []*Phase
	measurements []*measurement
	// acked is as in a hub, and hosts is the hub's last state.
	acked [][]int64
	hosts hostsState
}

func readRecord(path string) (*record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	stream, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	lines, r := json.NewDecoder(stream), new(record)
	if err := lines.Decode(&r.recordHead); err != nil {
		return nil, err
	}
	r.acked = make([][]int64, len(r.Sites))
	seqs, lastAck := make([]uint64, len(r.Sites)), make([]int64, len(r.Sites))
	var m *measurement
	for {
		var c chunk
		if err := lines.Decode(&c); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return r, nil
		} else if err != nil {
			return nil, err
		}
		r.hosts = c.Hosts
		for b, steps := range c.Acks {
			for _, step := range steps {
				lastAck[b] += step
				r.acked[b] = append(r.acked[b], lastAck[b])
			}
		}
		for _, e := range c.Events {
			switch {
			case e.Start != nil:
				p, err := ParsePhase(e.Start.Phase)
				if err != nil {
					return nil, err
				}
				p.Name, p.hour = e.Start.Name, e.Start.Hour
				m = &measurement{sites: r.Sites, leftOut: r.Fleet.LeftOut, start: e.Start.At, first: e.Start.Readings}
				r.phases, r.measurements = append(r.phases, p), append(r.measurements, m)
			case e.Exchange != nil:
				m.exchanges = append(m.exchanges, e.Exchange.exchange(seqs))
			default:
				m.end, m.last = e.End.At, e.End.Readings
			}
		}
	}
}

// acknowledged returns how many batches each branch had acknowledged before t.
func (r *record) acknowledged(t time.Time) []uint64 {
	counts := make([]uint64, len(r.acked))
	for b, times := range r.acked {
		n, _ := slices.BinarySearch(times, t.UnixMilli())
		counts[b] = uint64(n)
	}
	return counts
}

// unrecorded returns an oracle's Unrecorded. A branch's last acknowledgements
// may not have reached the hub when its host was lost, or when the record ended.
func (r *record) unrecorded(lastAnswer time.Time) func(int, time.Time) bool {
	gaps := map[int][]Outage{}
	for _, o := range r.hosts.Outages {
		if o.Kind == hostLost {
			gaps[o.Branch] = append(gaps[o.Branch], o)
		}
	}
	return func(b int, t time.Time) bool {
		// The hub dates an acknowledgement late, so the last one may have come before an answer that seems earlier.
		if last := r.lastAck(b).Add(-clockDrift); last.Before(lastAnswer) && t.After(last) {
			return true
		}
		// The record knows no more of a later time than of its own end. A host that
		// had just started again then was still repeating the batches that it had sent before.
		if t.After(r.hosts.At) {
			t = r.hosts.At
		}
		return slices.ContainsFunc(gaps[b], func(o Outage) bool { return t.After(o.From) && t.Before(o.To.Add(silence)) })
	}
}

func (r *record) lastAck(branch int) time.Time {
	if times := r.acked[branch]; len(times) > 0 {
		return time.UnixMilli(times[len(times)-1])
	}
	return time.Time{}
}

// CheckRecord checks every answer in the record of a run on many hosts, and reports the run as Run would on one.
// Of the config it uses only RecordFile, JSON, Out and, for real counts that have moved, Traffic.Data.
func CheckRecord(ctx context.Context, config Config) (Report, error) {
	r, err := readRecord(config.RecordFile)
	if err != nil {
		return Report{}, fmt.Errorf("reading %s: %w", config.RecordFile, err)
	}
	traffic := r.Fleet.Traffic
	if traffic.Data != "" {
		traffic.Data = cmp.Or(config.Traffic.Data, traffic.Data)
	}
	w, err := workload.New(traffic)
	if err != nil {
		return Report{}, err
	}

	var exchanges []*exchange
	var lastAnswer time.Time
	for _, m := range r.measurements {
		exchanges = append(exchanges, m.exchanges...)
		lastAnswer = cmp.Or(m.end, r.hosts.At)
	}
	audit := &Audit{Restarted: r.hosts.Restarted, Lost: r.hosts.Silent}
	for _, b := range selected(r.Sites, r.Fleet.LeftOut, client.Question{}) {
		audit.Batches += len(r.acked[b])
		if r.lastAck(b).Before(lastAnswer) {
			audit.Unconfirmed++
		}
	}
	r.Fleet.Audit = audit
	r.Fleet.print(config.Out)

	// One check for all phases replays each branch the fewest times.
	b := &bench{Config: config, report: Report{Fleet: r.Fleet}, oracle: oracle.New(w, r.acknowledged)}
	b.oracle.Workers, b.oracle.Unrecorded = runtime.GOMAXPROCS(0), r.unrecorded(lastAnswer)
	began := time.Now()
	verdicts, checkErr := b.check(ctx, exchanges)
	var problems []error
	for i, m := range r.measurements {
		p, cutShort := r.phases[i], m.end.IsZero()
		// The last state knows best: of a host that was lost just before a phase ended, or a batch that was missed just after.
		state := r.hosts.reading()
		if cutShort {
			m.end = r.hosts.At
		} else {
			if i < len(r.phases)-1 {
				state.Troubles = m.last[len(m.last)-1].Troubles
			}
			m.last = m.last[:len(m.last)-1]
		}
		m.last, m.verdicts, m.checkErr = append(m.last, state), verdicts, checkErr
		result := m.result(p)
		result.CutShort, result.CheckSeconds = cutShort, time.Since(began).Seconds()
		p.printHeading(config.Out)
		problems = append(problems, b.add(result))
	}
	return b.report, errors.Join(problems...)
}
