[ -f ../done ] && exit 0; [ -f variants.sh ] || exit 0; touch ../done
cp ../start/old.test kv/
lscpu | grep "Model name\|^Model:\|family" | tr -s ' ' | tr '\n' ' '; echo
taskset -c 3 sh runv.sh | cut -c4-
for t in kv/*.test; do echo $t $(for c in $(seq 0 31); do GODEBUG=cpu.avx512f=off taskset -c $c $t -test.run xx -test.bench AddTerms -test.benchtime 1s & done | awk '/ns.add/{s+=$5;n++} END{print s/n}'); done | tr '\n' ' '
for v in ../start/v.test ./v.test; do GODEBUG=cpu.avx512f=off $v -test.run xx -test.bench 'BenchmarkCapacity' -test.benchtime 1x -test.cpu 8,4,1,8 -capacity-transfers 2000000 | grep cpu-us | tr -s ' \t' ' '; done
