# Draws the p99 against the offered rate. In the repository's root, run:
#   scripts/bench-compare rates --lotus OLD_BINARY --lotus NEW_BINARY >benchmarks/p99-by-rate.txt
#   gnuplot benchmarks/p99-by-rate.gnuplot

data_file = "benchmarks/p99-by-rate.txt"
versions = system("awk '!/^#/ { print $3 }' " . data_file . " | sort -ru")

set terminal svg size 760, 420 font "sans-serif,13" background "white"
set output "docs/images/p99-by-rate.svg"
set xlabel "Offered requests per second, in millions"
set ylabel "p99 of the acknowledgement, in ms"
set xrange [0:3.1]
set logscale y
set yrange [1:250]
set ytics nomirror (1, 2, 5, 10, 20, 50, "100 or more" 100, "refused" 180)
set xtics nomirror
set border 3
set grid linecolor "#dddddd" linetype 1
set key bottom right
set linetype 1 linecolor "#0b7f6b" pointtype 7
set linetype 2 linecolor "#c0392b" pointtype 6

# The name of a case is its rate, such as 500k.
get_rate(name) = real(name[1:strlen(name) - 1]) / 1000
# A p99 that falls on a refusal goes into the top row, with an offset for each version.
get_height(p99, offset) = p99 eq "inf" ? 210 - 20 * offset : real(p99) > 100 ? 100 : real(p99)

plot for [offset = 1:words(versions)] data_file \
         using (strcol(3) eq word(versions, offset) ? get_rate(strcol(1)) : NaN):(get_height(strcol(5), offset)) \
         with points linetype offset title "Release " . word(versions, offset), \
     5 with lines dashtype 2 linecolor "#555555" title "Deadline"
