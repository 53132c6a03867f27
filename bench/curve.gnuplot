# Draws the plot in docs/performance.md. From the repository's root: gnuplot bench/curve.gnuplot
set terminal svg size 720,440 font "sans-serif,13" background "white"
set output "docs/booking-p99.svg"
set title "Nine nodes on three cores: median and range of three runs"
set xlabel "thousands of operations offered a second"
set ylabel "booking p99, ms (log scale)"
set logscale y
set xrange [70:630]
set yrange [10:10000]
set border 3
set tics nomirror
set grid ytics linetype 1 linecolor "#dddddd"
set key top left Left reverse
colors = "#0072b2 #009e73 #777777 #d55e00"

# Each build is shifted a little sideways, so that the ranges do not hide each other.
plot for [i=0:3] "bench/curve.dat" index i using ($1 / 1000 + 4 * i - 6):2:3:4 with yerrorlines \
	linecolor rgb word(colors, i + 1) linewidth 1.5 pointtype 5 + 2 * i pointsize 0.7 title columnheader(1)
