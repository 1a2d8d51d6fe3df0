# Draws the figures of performance.md. Run "gnuplot plot.gp" in this folder.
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
set key top left
set logscale y
set xlabel "lookups offered a second"
set ylabel "lookup wait, p99 (ms)"
cell(n) = $1 == n ? $5 : NaN
set datafile missing NaN
plot [2000:21000] "load.csv" using 2:(cell(1)) with linespoints pt 7 title "6 whole copies", \
     "" using 2:(cell(2)) with linespoints pt 7 title "3 cells of 2", \
     "" using 2:(cell(6)) with linespoints pt 7 title "1 cell of 6"

set output "move.png"
set xlabel "minutes"
set ylabel "wait (ms)"
set y2label "labels moved (millions)"
set y2tics
set border 11
set key below
do for [t in "141 340 899"] { set arrow from t/60.0, graph 0 to t/60.0, graph 1 nohead lc "#888888" dt 2 }
set arrow from 4, graph 0 to 4, graph 1 nohead lc "#888888" dt 3
plot [0:28.2][5:10000] "move.csv" using ($1/60):5 with lines title "lookup p50", \
     "" using ($1/60):6 with lines title "lookup p99", \
     "" using ($1/60):7 with lines title "update p99", \
     "" using ($1/60):($2/1e6) axes x1y2 with lines lc "black" lw 2 title "moved"

set output "machines.png"
unset arrow
unset logscale y
set xlabel "machines, phones included"
set ylabel "lookups a second (thousands)"
set y2label "lookup wait, p99 (ms)"
set y2range [0:100]
plot [0:750][0:500] "machines.csv" using 1:($2/1000) with linespoints pt 7 title "lookups", \
     "" using 1:3 axes x1y2 with linespoints pt 7 title "p99"
