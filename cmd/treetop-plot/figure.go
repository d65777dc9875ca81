package main

import (
	"bytes"
	"errors"
	"image/color"
	"math"
	"os"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgimg"

	"github.com/fernway/treetop/internal/lab/operators"
)

// From Okabe and Ito's palette, which survives colour blindness.
var (
	blue      = color.RGBA{0x00, 0x72, 0xb2, 0xff}
	vermilion = color.RGBA{0xd5, 0x5e, 0x00, 0xff}
	skyBlue   = color.RGBA{0x56, 0xb4, 0xe9, 0xff}
	orange    = color.RGBA{0xe6, 0x9f, 0x00, 0xff}
	green     = color.RGBA{0x00, 0x9e, 0x73, 0xff}
	purple    = color.RGBA{0xcc, 0x79, 0xa7, 0xff}
	grey      = color.Gray{0x60}
	faint     = color.Gray{0xe0}
	shade     = color.NRGBA{A: 0x14}
)

// classes are those of the operators and their dashboards. The analysts' are not drawn.
var classes = []struct {
	name   string
	colour color.Color
}{
	{operators.FamiliarSmall, blue}, {operators.FamiliarLarge, skyBlue},
	{operators.FirstTimeSmall, vermilion}, {operators.FirstTimeLarge, orange},
	{operators.FamiliarPanel, green}, {operators.FirstTimePanel, purple},
}

// shortestWait is where an axis of waits starts, in seconds.
const shortestWait = 0.5

// longestWait returns where it ends.
func longestWait(phases []phase) float64 {
	longest := 5.0
	for _, p := range phases {
		for _, q := range p.Questions {
			longest = max(longest, q.Took)
		}
	}
	return 1.3 * longest
}

// A figure is a column of panels, each with its legend on the right, and a note beneath.
type figure struct {
	panels                   []*plot.Plot
	panelHeight, legendWidth vg.Length
	note                     string
}

func (f figure) save(path string) error {
	const width, margin = 820, 10
	if len(f.panels) == 0 {
		return errors.New("there are no operators' questions to draw")
	}
	style := f.panels[0].Legend.TextStyle
	style.Color = grey
	noteHeight := style.Height(f.note) + margin
	image := vgimg.NewWith(vgimg.UseWH(width, f.panelHeight*vg.Length(len(f.panels))+noteHeight), vgimg.UseDPI(120))
	canvas := draw.New(image)
	tiles := draw.Tiles{Rows: len(f.panels), Cols: 1, PadY: 2 * margin, PadTop: margin, PadLeft: margin, PadBottom: noteHeight + margin}
	for i, panel := range f.panels {
		tile, legend := tiles.At(canvas, 0, i), panel.Legend
		panel.Legend = plot.NewLegend()
		panel.Legend.TextStyle = legend.TextStyle
		panel.Draw(draw.Crop(tile, 0, -f.legendWidth-2*margin, 0, 0))
		legend.Draw(draw.Crop(tile, tile.Size().X-f.legendWidth-margin, 0, 0, -2*margin))
	}
	canvas.FillText(style, vg.Point{X: margin, Y: margin}, f.note)
	var png bytes.Buffer
	if _, err := (vgimg.PngCanvas{Canvas: image}).WriteTo(&png); err != nil {
		return err
	}
	return os.WriteFile(path, png.Bytes(), 0o644)
}

func newPanel(title, x, y string) *plot.Plot {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = title, x, y
	p.Title.Padding = 6
	for _, style := range []*draw.TextStyle{
		&p.Title.TextStyle, &p.Legend.TextStyle, &p.X.Label.TextStyle, &p.Y.Label.TextStyle, &p.X.Tick.Label, &p.Y.Tick.Label,
	} {
		style.Font.Variant, style.Font.Size = "Sans", 10
	}
	p.Title.TextStyle.Font.Size = 11
	p.Legend.Top, p.Legend.Left, p.Legend.Padding, p.Legend.TextStyle.Font.Size = true, true, 4, 9
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = faint, faint
	p.Add(grid)
	return p
}

// logarithmic gives an axis a range, and a tick at each of the steps in every power of ten.
func logarithmic(axis *plot.Axis, from, to float64, label func(float64) string, steps ...float64) {
	var ticks plot.ConstantTicks
	for power := math.Floor(math.Log10(from)); power <= math.Log10(to); power++ {
		for _, step := range steps {
			if x := step * math.Pow10(int(power)); x >= from && x <= to {
				ticks = append(ticks, plot.Tick{Value: x, Label: label(x)})
			}
		}
	}
	axis.Min, axis.Max, axis.Scale, axis.Tick.Marker = from, to, plot.LogScale{}, ticks
}

// short writes a number to two digits, with a suffix for thousands.
func short(x float64) string {
	suffixes := []string{"", "k", "M", "G"}
	for ; x >= 995 && len(suffixes) > 1; x /= 1000 {
		suffixes = suffixes[1:]
	}
	x, _ = strconv.ParseFloat(strconv.FormatFloat(x, 'g', 2, 64), 64)
	return strconv.FormatFloat(x, 'f', -1, 64) + suffixes[0]
}

func line(points plotter.XYs, c color.Color) *plotter.Line {
	return &plotter.Line{XYs: points, LineStyle: draw.LineStyle{Color: c, Width: 1.5}}
}

func marks(points plotter.XYs, c color.Color, shape draw.GlyphDrawer, radius vg.Length) *plotter.Scatter {
	return &plotter.Scatter{XYs: points, GlyphStyle: draw.GlyphStyle{Color: c, Radius: radius, Shape: shape}}
}
