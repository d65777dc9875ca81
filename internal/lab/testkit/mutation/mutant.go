package mutation

import (
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"sync"
	"testing"
	"time"
)

// All random mutants share one build, in which every statement asks Skips and every value passes
// through Spoil. An environment variable says which of those places is broken in this process.

const (
	variable = "TREETOP_MUTANT"
	// With noSite nothing is broken, and each place is printed when it is first reached.
	noSite = -1
	// ways is how many ways there are to spoil a value.
	ways = 4
	// These start the lines by which a mutant tells its runner what happens.
	reachedMark, struckMark, rightMark, wrongMark = "mutant reached ", "mutant struck", "mutant right", "mutant wrong: "
)

// A mutant breaks one place in one way, once in so many times, in one of the judge's scenarios.
type mutant struct {
	site, way, odds int
	scenario        uint64
}

func (m mutant) String() string { return fmt.Sprint(m.site, m.way, m.odds, m.scenario) }

// this is the mutant that the process is, if isMutant.
var this, isMutant = func() (m mutant, ok bool) {
	_, err := fmt.Sscan(os.Getenv(variable), &m.site, &m.way, &m.odds, &m.scenario)
	return m, err == nil
}()

// Scenario returns the seed of what a judge is to do. It skips t unless the process is a mutant.
func Scenario(t *testing.T) uint64 {
	if !isMutant {
		t.Skip("it is run by CheckRandom")
	}
	return this.scenario
}

// Judge notes that an answer is right, or what is wrong with it. It does nothing unless the process is a mutant.
func Judge(wrong error) {
	if isMutant && wrong != nil {
		fmt.Printf("%s%q\n", wrongMark, wrong)
	} else if isMutant {
		fmt.Println(rightMark)
	}
}

var state struct {
	sync.Mutex
	reached  [1 << 16]bool
	dice     rand.PCG
	struck   bool
	previous any
}

// Skips reports whether the statement at a place is to be left out this time.
func Skips(site int) bool {
	if !isMutant || this.site != site && (this.site != noSite || state.reached[site]) {
		return false
	}
	state.Lock()
	defer state.Unlock()
	if this.site == noSite {
		state.reached[site] = true
		fmt.Printf("%s%d\n", reachedMark, site)
		return false
	}
	strikes := state.dice.Uint64()%uint64(this.odds) == 0
	if strikes && !state.struck {
		state.struck = true
		fmt.Println(struckMark)
	}
	return strikes
}

// Spoil returns the value at a place, or if that is broken, something that a careless hand might have written instead.
func Spoil[T any](site int, value T) T {
	strikes := Skips(site)
	if this.site != site {
		return value
	}
	state.Lock()
	defer state.Unlock()
	previous, _ := state.previous.(T)
	state.previous = value
	if !strikes {
		return value
	}
	return spoil(value, previous, this.way)
}

// spoil may return the value that the place had the time before, which is often that of another branch or question.
func spoil[T any](value, previous T, way int) (zero T) {
	v := reflect.ValueOf(&value).Elem()
	switch at, isTime := any(value).(time.Time); {
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case way == 0:
		return previous
	case way == 1:
		return zero
	case isTime:
		v.Set(reflect.ValueOf(at.Add(time.Duration(2*way-5) * time.Minute)))
	case v.CanInt():
		v.SetInt(v.Int() + int64(2*way-5))
	case v.CanUint():
		v.SetUint([]uint64{v.Uint() / 2, v.Uint() + 1}[way-2])
	case v.CanFloat():
		v.SetFloat(v.Float() * []float64{0.1, 10}[way-2])
	case (v.Kind() == reflect.Slice || v.Kind() == reflect.String) && v.Len() > 0:
		v.Set(v.Slice(way-2, v.Len()+way-3))
	default:
		return previous
	}
	return value
}
