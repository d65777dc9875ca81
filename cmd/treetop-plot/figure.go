package main

import (
	"bytes"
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
	grey      = color.Gray{0x60}
	faint     = color.Gray{0xe0}
)

// classColours has the classes that operators wait for.
var classColours = map[string]color.Color{
	operators.FamiliarSmall: blue, operators.FamiliarLarge: skyBlue,
	operators.FirstTimeSmall: vermilion, operators.FirstTimeLarge: orange,
	"within max_age": green,
}

var dashes, dots = []vg.Length{4, 3}, []vg.Length{1.5, 2}

// A figure is rows of panels, with a note beneath.
type figure struct {
	panels      [][]*plot.Plot
	panelHeight vg.Length
	note        string
}

func (f figure) save(path string) error {
	const width, margin = 720, 10
	style := f.panels[0][0].Legend.TextStyle
	style.Color = grey
	noteHeight := style.Height(f.note) + margin
	image := vgimg.NewWith(vgimg.UseWH(width, f.panelHeight*vg.Length(len(f.panels))+noteHeight), vgimg.UseDPI(120))
	canvas := draw.New(image)
	tiles := draw.Tiles{
		Rows: len(f.panels), Cols: len(f.panels[0]), PadX: 2 * margin, PadY: 2 * margin,
		PadTop: margin, PadLeft: margin, PadRight: margin, PadBottom: noteHeight + margin,
	}
	for i, row := range plot.Align(f.panels, tiles, canvas) {
		for j, tile := range row {
			f.panels[i][j].Draw(tile)
		}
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
	p.Legend.Top, p.Legend.Padding = true, 2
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

// fromZero makes an axis run from 0 to a round number above its data.
func fromZero(axis *plot.Axis) {
	most := max(axis.Max, .1)
	step := math.Pow10(int(math.Floor(math.Log10(most))) - 1)
	for i := 0; most > 6*step; i++ {
		step *= []float64{2, 2.5, 2}[i%3]
	}
	var ticks plot.ConstantTicks
	for i := range int(most/step) + 2 {
		x := float64(i) * step
		ticks, axis.Max = append(ticks, plot.Tick{Value: x, Label: short(x)}), x
	}
	axis.Min, axis.Tick.Marker = 0, ticks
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

func line(points plotter.XYs, c color.Color, dashes []vg.Length) *plotter.Line {
	return &plotter.Line{XYs: points, LineStyle: draw.LineStyle{Color: c, Width: 1.5, Dashes: dashes}}
}

func marks(points plotter.XYs, c color.Color, shape draw.GlyphDrawer) *plotter.Scatter {
	return &plotter.Scatter{XYs: points, GlyphStyle: draw.GlyphStyle{Color: c, Radius: 3.5, Shape: shape}}
}
