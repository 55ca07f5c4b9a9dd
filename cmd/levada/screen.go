package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/client"
)

const (
	widestCell = 40

	home, clearLine, clearRest = "\x1b[H", "\x1b[K", "\x1b[J"
	bold, green, plain         = "\x1b[1m", "\x1b[32m", "\x1b[0m"
	noWrap, wrap               = "\x1b[?7l", "\x1b[?7h"
)

// screen draws a result as a table. On a terminal each replaces the last, with the rows that changed in green.
type screen struct {
	out  *os.File
	live bool
	had  map[string]bool // the rows last drawn
}

func (s *screen) draw(rows []client.Row, at *client.Snapshot) {
	size, err := unix.IoctlGetWinsize(int(s.out.Fd()), unix.TIOCGWINSZ)
	terminal, room := s.live && err == nil && size.Row > 4, math.MaxInt
	if terminal {
		room = int(size.Row) - 4
	}
	status := fmt.Sprintf("rows: %d  version: %d  node: %s  at: %s",
		len(rows), at.Position.Version, at.Addr, time.Now().Format("15:04:05.000"))
	lines := table(rows[:min(len(rows), room)])
	if !terminal {
		fmt.Fprintf(s.out, "%s\n%s\n", status, strings.Join(lines, ""))
		return
	}

	text, has := home+noWrap+status+clearLine+"\n"+clearLine+"\n", map[string]bool{}
	for _, r := range rows {
		has[identity(r)] = true
	}
	for i, line := range lines {
		if i == 0 {
			text += bold
		} else if s.had != nil && !s.had[identity(rows[i-1])] {
			text += green
		}
		text += strings.TrimSuffix(line, "\n") + plain + clearLine + "\n"
	}
	s.had = has
	fmt.Fprint(s.out, text+clearRest+wrap)
}

func identity(r client.Row) string {
	text, _ := r.MarshalJSON() // at worst a change is not marked
	return string(text)
}

// table returns a line of headings and a line for each row, or nothing if there are no rows.
func table(rows []client.Row) (lines []string) {
	if len(rows) == 0 {
		return nil
	}
	var text bytes.Buffer
	aligned := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(aligned, strings.Join(append(rows[0].Columns(), rows[0].Relations()...), "\t"))
	for _, r := range rows {
		var cells []string
		for _, column := range r.Columns() {
			cells = append(cells, cell(r.Get(column)))
		}
		for _, name := range r.Relations() {
			cells = append(cells, fmt.Sprintf("[%d]", len(r.Related(name))))
		}
		fmt.Fprintln(aligned, strings.Join(cells, "\t"))
	}
	aligned.Flush()
	for line := range strings.Lines(text.String()) {
		lines = append(lines, line)
	}
	return lines
}

// cell leaves out control characters, with which a row could take over the terminal.
func cell(value any) string {
	var text string
	switch v := value.(type) {
	case nil:
		text = "∅"
	case time.Time:
		text = v.Format(time.DateTime)
	case json.RawMessage:
		text = string(v)
	case []byte:
		text = fmt.Sprintf(`\x%x`, v)
	default:
		text = fmt.Sprint(v)
	}
	runes := []rune(strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text))
	if len(runes) > widestCell {
		runes = append(runes[:widestCell-1], '…')
	}
	return string(runes)
}
