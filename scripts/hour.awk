# Plots the samples of hour.sh as SVG: a panel for each thing measured, and in it a line for each process.
BEGIN { FS = ","; columns = 4; width = 220; height = 140; split("#1f6fb2 #d9730d", colours, " ") }

NR > 1 {
	if (!($2 in lines)) panels[count++] = $2
	if (!(($2, $3) in samples)) whose[$2, ++lines[$2]] = $3
	samples[$2, $3] = samples[$2, $3] " " $1 " " $4
	if ($4 > most[$2]) most[$2] = $4
	minutes = int(($1 + 9) / 10) * 10
}

# ceiling returns a round number above v.
function ceiling(v,    step) {
	for (step = 0.1; v >= 20 * step; step *= 10);
	return (int(v / step / 2) + 1) * 2 * step
}

function text(x, y, anchor, more, words) {
	printf "<text x=\"%d\" y=\"%d\" text-anchor=\"%s\"%s>%s</text>\n", x, y, anchor, more, words
}

function panel(what, left, bottom,    top, wide, tall, i, j, n, values, points) {
	top = ceiling(most[what]); wide = width - 62; tall = height - 50
	text(left + wide / 2, bottom - tall - 10, "middle", " font-weight=\"bold\"", what)
	for (i = 0; i <= 2; i++) {
		printf "<path d=\"M%d %dh%d\" stroke=\"#ddd\"/>\n", left, bottom - i * tall / 2, wide
		text(left - 5, bottom - i * tall / 2 + 4, "end", "", i * top / 2)
		text(left + i * wide / 2, bottom + 14, "middle", "", i * minutes / 2 (i == 2 ? " min" : ""))
	}
	for (i = 1; i <= lines[what]; i++) {
		n = split(samples[what, whose[what, i]], values, " "); points = ""
		for (j = 1; j < n; j += 2)
			points = points sprintf(" %.0f,%.1f", left + values[j] / minutes * wide, bottom - values[j + 1] / top * tall)
		printf "<polyline fill=\"none\" stroke=\"%s\" stroke-width=\"1.5\" points=\"%s\"/>\n", colours[i], points
		if (lines[what] > 1) text(left + wide - 42 * (lines[what] - i), bottom - 4, "end", " fill=\"" colours[i] "\"", whose[what, i])
	}
}

END {
	size = sprintf("width=\"%d\" height=\"%d\"", columns * width + 10, int((count + columns - 1) / columns) * height)
	print "<svg xmlns=\"http://www.w3.org/2000/svg\" " size " font-family=\"sans-serif\" font-size=\"11\">"
	print "<rect " size " fill=\"#fff\"/>"
	for (p = 0; p < count; p++) panel(panels[p], p % columns * width + 48, (int(p / columns) + 1) * height - 22)
	print "</svg>"
}
