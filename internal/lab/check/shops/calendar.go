package shops

import (
	"fmt"
	"time"
	_ "time/tzdata" // the machine may have no zones
)

// A calendar says when a fleet's days start. With a short hour, it has run so much faster since 1970.
type calendar struct {
	hour time.Duration
	zone *time.Location
}

func (r *Record) calendar() calendar {
	zone, _ := time.LoadLocation(r.Zone) // a run draws only zones that there are
	return calendar{r.Hour, zone}
}

func (c calendar) day() time.Duration { return 24 * c.hour }

func (c calendar) speed() int64 { return int64(time.Hour / c.hour) }

func (c calendar) date(t time.Time) (int, time.Month, int) {
	return time.Unix(t.Unix()*c.speed(), 0).In(c.zone).Date()
}

func (c calendar) midnight(year int, month time.Month, day int) time.Time {
	return time.Unix(time.Date(year, month, day, 0, 0, 0, 0, c.zone).Unix()/c.speed(), 0)
}

// today returns when the present day started.
func (c calendar) today() time.Time { return c.midnight(c.date(now())) }

// A period is a window. A zero time is an open end.
type period struct{ since, until time.Time }

// named returns the period of a month such as 2026-12, or of a day such as 2026-12-31.
func (c calendar) named(name string) period {
	var year, day int
	var month time.Month
	if parts, _ := fmt.Sscanf(name, "%d-%d-%d", &year, &month, &day); parts == 3 {
		return period{c.midnight(year, month, day), c.midnight(year, month, day+1)}
	}
	return period{c.midnight(year, month, 1), c.midnight(year, month+1, 1)}
}

// month names the one so many before that of a time.
func (c calendar) month(t time.Time, back int) string {
	year, month, _ := c.date(t)
	return time.Date(year, month-time.Month(back), 1, 0, 0, 0, 0, time.UTC).Format("2006-01")
}
