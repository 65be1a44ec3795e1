#!/bin/bash
# For experiments only: one trial, with a profile by thread and by function.
python3 scripts/trial.py "$@" --seconds 10 &
until [ "$(pgrep -cf "$1 node |headwater node ")" -ge 16 ] && [ "$(awk '/procs_running/{print $2}' /proc/stat)" -gt 0 ] && [ -e /tmp/trial-began ]; do sleep 0.2; done
sleep 2
perf record -qaF 499 -o /tmp/perf.data sleep 3
wait
rm -f /tmp/trial-began
perf report -i /tmp/perf.data --stdio -q -n --sort comm 2>/dev/null | head -12 | awk '{printf "%s %.1f, ", $3, $2/1497}'
echo
perf report -i /tmp/perf.data --stdio -q -n --sort comm,sym 2>/dev/null | head -${LINES_SHOWN:-110} | sed -E 's/\[.\] //; s/[a-z_0-9]+:://g' | awk '{printf "%.2f %s %s\n", $2/1497, substr($3,1,4), substr($4 $5 $6,1,34)}'
