# Draws the figures of figures-of-0.2.0.md. Run "gnuplot plot.gp" in this folder.
set datafile separator comma
set datafile columnheaders
set terminal pngcairo size 860,420 font "sans,10"
set border 3
set tics nomirror
set grid ytics lc "#dddddd" dt 1
set linetype 1 lc "#1f6fb2" lw 2
set linetype 2 lc "#d9731a" lw 2
set linetype 3 lc "#3a9150" lw 2

set output "load.png"
set key top left reverse Left
set logscale y
set xlabel "lookups offered a second (thousands)"
set ylabel "lookup wait (ms)"
set y2label "answered a second (thousands)"
set y2tics
set y2range [0:300]
set border 11
plot [40:310][10:2000] "load.csv" using ($1/1000):3 with linespoints pt 7 title "p50", \
     "" using ($1/1000):4 with linespoints pt 7 title "p99", \
     "" using ($1/1000):($2/1000) axes x1y2 with linespoints pt 7 lc "black" lw 2 title "answered"

set output "move.png"
set xlabel "minutes"
set ylabel "wait (ms)"
set y2label "labels moved (millions)"
set y2range [0:45]
set key above
do for [t in "240 600"] { set arrow from t/60.0, graph 0 to t/60.0, graph 1 nohead lc "#888888" dt 2 }
do for [t in "360 840"] { set arrow from t/60.0, graph 0 to t/60.0, graph 1 nohead lc "#888888" dt 3 }
set object 1 rectangle from 1090/60.0, graph 0 to graph 1, graph 1 behind fc rgb "#f0f0f0" fs solid noborder
plot [0:22.6][5:10000] "move.csv" using ($1/60):5 with lines title "lookup p50", \
     "" using ($1/60):6 with lines title "lookup p99", \
     "" using ($1/60):7 with lines title "update p99", \
     "" using ($1/60):($2/1e6) axes x1y2 with lines lc "black" lw 2 title "moved"

set output "machines.png"
unset arrow
unset object 1
unset logscale y
set xlabel "machines, phones included"
set ylabel "lookups a second (thousands)"
set y2label "lookup wait, p99 (ms)"
set y2range [0:100]
plot [0:750][0:500] "machines.csv" using 1:($2/1000) with linespoints pt 7 title "lookups", \
     "" using 1:3 axes x1y2 with linespoints pt 7 title "p99"
