#!/bin/bash
cd ../candidate
t() { local n=$1 e=$2; shift 2; echo -n "$n $e "; env $e timeout 60 python3 scripts/trial.py ${B:-target/quick/headwater} --seconds 5 --set entries=100000 --form '{p50_ms:.1f}/{p99_ms:.1f}/{member_cpu_us_per_transfer:.0f} st{steal:.1f} v{main-threads:.1f}' "$@" 2>&1 | tail -2 | cut -c1-200; }
grep -c avx512ifma /proc/cpuinfo
if [[ $OLDPWD == *start ]]; then
  B=../start/target/quick/headwater t before A=1
  for e in CHOSEN=0 A=1; do t "" "$e"; done
  t lone TINY=0 --rate 50; t lone TINY=1 --rate 50
else
  for e in TICK=5000 TICK=3000; do t sites $e --workload three-sites --form '{p50_ms:.1f}/{p99_ms:.1f}/{member_cpu_us_per_transfer:.0f} {stages}'; done
  for e in A=1 WINDOW=2; do t 55k $e --rate 55000 --seconds 4 --form '{p50_ms:.1f}/{p99_ms:.1f}/{member_cpu_us_per_transfer:.0f} {stages}'; done
  B=../start/target/quick/headwater t 55k-before A=1 --rate 55000 --seconds 4
fi
