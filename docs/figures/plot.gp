# Draws the figures of performance.md. Run "gnuplot plot.gp" in this folder.
set datafile separator comma
set datafile columnheaders
set terminal pngcairo size 860,420 font "sans,10"
set border 11
set tics nomirror
set grid ytics lc "#dddddd" dt 1
set linetype 1 lc "#1f6fb2" lw 2
set linetype 2 lc "#d9731a" lw 2
set linetype 3 lc "#3a9150" lw 2

set logscale y
set xlabel "minutes"
set ylabel "wait (ms)"
set y2label "labels moved (millions)"
set y2tics
set y2range [0:45]
set key above
array cores = ["128", "241"]
array faults = ["204 404 434 474 668", "136 166 195 225 255 1294"]
do for [run = 1:2] {
    set output "move-".cores[run].".png"
    unset arrow
    do for [t in faults[run]] { set arrow from t/60.0, graph 0 to t/60.0, graph 1 nohead lc "#888888" dt 2 }
    plot [0:32][2:30000] "move-".cores[run].".csv" using ($1/60):5 with lines title "lookup p50", \
         "" using ($1/60):6 with lines title "lookup p99", \
         "" using ($1/60):7 with lines title "update p99", \
         "" using ($1/60):($2/1e6) axes x1y2 with lines lc "black" lw 2 title "moved"
}
