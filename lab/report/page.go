package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"strconv"
)

//go:embed page.html
var pageText string

var pageTemplate = template.Must(template.New("page").Parse(pageText))

// The plotted area of a chart, within the page's view box.
const (
	plotLeft, plotRight = 56.0, 940.0
	plotTop, plotBottom = 14.0, 230.0
)

// chart is laid out in the units of its view box.
type chart struct {
	Title          string
	XTicks, YTicks []tick
	Lines          []line
	Bands          []band

	x, y func(float64) float64
}

type tick struct {
	At    float64
	Label string
}

type line struct {
	Name, Path string
	Dots       bool
}

type band struct {
	Name     string
	X, Width float64
}

type point struct{ x, y float64 }

func (c *chart) linearX(from, to int) {
	c.x = func(v float64) float64 {
		return round(plotLeft + (plotRight-plotLeft)*(v-float64(from))/float64(to-from))
	}
	step := int(niceStep(max(1, float64(to-from)/10)))
	for v := from / step * step; v <= to; v += step {
		c.XTicks = append(c.XTicks, tick{c.x(float64(v)), fmt.Sprint(v, " s")})
	}
}

func (c *chart) linearY(top float64) {
	step := niceStep(top / 4)
	top = math.Ceil(max(top, step)/step) * step
	c.y = func(v float64) float64 { return round(plotBottom - (plotBottom-plotTop)*v/top) }
	for v := 0.0; v < top+step/2; v += step {
		c.YTicks = append(c.YTicks, tick{c.y(v), strconv.FormatFloat(round(v), 'f', -1, 64)})
	}
}

// millisecondsY always shows the bound of one second.
func (c *chart) millisecondsY(top float64) {
	decades := math.Ceil(math.Log10(max(top, 1000)))
	c.y = func(v float64) float64 { return round(plotBottom - (plotBottom-plotTop)*math.Log10(max(v, 1))/decades) }
	for i, label := range []string{"1 ms", "10 ms", "100 ms", "1 s", "10 s", "100 s", "1000 s"} {
		if float64(i) <= decades {
			c.YTicks = append(c.YTicks, tick{c.y(math.Pow(10, float64(i))), label})
		}
	}
}

func niceStep(least float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(max(least, 0.01))))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= least {
			return factor * power
		}
	}
	return 10 * power
}

// series is a line before it is laid out. Points at zero have no samples, and are left out.
type series struct {
	name   string
	dots   bool
	points []point
}

func highest(all []series) (top float64) {
	for _, s := range all {
		for _, p := range s.points {
			top = max(top, p.y)
		}
	}
	return top
}

func (c *chart) draw(all []series) *chart {
	for _, s := range all {
		var path []byte
		for _, p := range s.points {
			if p.y > 0 && (s.dots || path == nil) {
				path = fmt.Appendf(path, "M%v %vh0", c.x(p.x), c.y(p.y))
			} else if p.y > 0 {
				path = fmt.Appendf(path, "L%v %v", c.x(p.x), c.y(p.y))
			}
		}
		if path != nil {
			c.Lines = append(c.Lines, line{s.name, string(path), s.dots})
		}
	}
	return c
}

func (r *Report) overTime(name string, dots bool, value func(Moment) float64) series {
	s := series{name: name, dots: dots}
	for _, m := range r.Timeline {
		s.points = append(s.points, point{float64(m.Second) + 0.5, value(m)})
	}
	return s
}

func (r *Report) timeChart(title string, axis func(*chart, float64), all ...series) *chart {
	c := &chart{Title: title}
	c.linearX(-r.WarmupS, r.Seconds)
	axis(c, highest(all))
	if r.Failure != nil {
		for _, w := range r.Failure.Windows {
			end := min(max(w.UndoneS, w.RecoveredS), float64(r.Seconds))
			c.Bands = append(c.Bands, band{w.Name, c.x(w.FromS), max(2, c.x(end)-c.x(w.FromS))})
		}
	}
	return c.draw(all)
}

func (r *Report) distribution() *chart {
	c := &chart{Title: "Distribution: the wait that this share of all did not exceed"}
	c.linearX(0, tailSteps)
	c.XTicks = []tick{{c.x(3), "50%"}}
	for i, label := range []string{"90%", "99%", "99.9%", "99.99%", "99.999%"} {
		c.XTicks = append(c.XTicks, tick{c.x(float64((i + 1) * tailForDecade)), label})
	}
	rows := []namedWaits{
		{"commit to client", r.CommitMS}, {"without the hot row", r.CommitWithoutHotMS},
		{"open", r.OpenMS}, {"settle", r.SettleMS}, {"first load", r.FirstLoadMS},
	}
	if r.Failure != nil {
		rows = append(rows, namedWaits{"commit, in failure", r.Failure.CommitMS})
	}
	var all []series
	for _, row := range rows {
		s := series{name: row.Name}
		for i, ms := range row.Tail {
			s.points = append(s.points, point{float64(i + 1), ms})
		}
		all = append(all, s)
	}
	c.millisecondsY(highest(all))
	return c.draw(all)
}

func (r *Report) charts() []*chart {
	return []*chart{
		r.timeChart("Commit to client, by the second of the commit (warm-up is before 0)", (*chart).millisecondsY,
			r.overTime("p99", false, func(m Moment) float64 { return m.CommitP99 }),
			r.overTime("p50", false, func(m Moment) float64 { return m.CommitP50 }),
			r.overTime("max", false, func(m Moment) float64 { return m.CommitMax }),
			r.overTime("hot row, last client", true, func(m Moment) float64 { return m.HotMax })),
		r.distribution(),
		r.timeChart("Other waits, p99", (*chart).millisecondsY,
			r.overTime("open", false, func(m Moment) float64 { return m.OpenP99 }),
			r.overTime("settle", false, func(m Moment) float64 { return m.SettleP99 }),
			r.overTime("a direct write, in Postgres alone", false, func(m Moment) float64 { return m.DirectP99 }),
			r.overTime("first load", false, func(m Moment) float64 { return m.LoadP99 })),
		r.timeChart("Each second", (*chart).linearY,
			r.overTime("deliveries", false, func(m Moment) float64 { return float64(m.Deliveries) }),
			r.overTime("commits", false, func(m Moment) float64 { return float64(m.Commits) }),
			r.overTime("misses", true, func(m Moment) float64 { return float64(m.Misses) })),
		r.timeChart("Cores", (*chart).linearY,
			r.overTime("nodes", false, func(m Moment) float64 { return m.BusyCores }),
			r.overTime("load processes", false, func(m Moment) float64 { return m.LoadCores })),
	}
}

func (r *Report) page() ([]byte, error) {
	var page bytes.Buffer
	err := pageTemplate.Execute(&page, map[string]any{
		"Report": r, "Title": r.title(), "Verdict": r.verdict(), "Waits": r.waitsTable(), "Facts": r.facts(),
		"Check": r.checkLines(), "Events": counted(r.Events), "Charts": r.charts(),
	})
	return page.Bytes(), err
}
