import sys,re,datetime
for d in sys.argv[1:]:
  try:
    t0=re.search(r'starting the load" at=(\S+)',open(d+'.txt').read()).group(1)
    t0=datetime.datetime.fromisoformat(t0[:26].rstrip('Z')+'+00:00').timestamp()%1000
    b=[0]*18;p=6;g=0
    for l in open(d+'/logs/validator-0-9.log'):
        f=l.split()
        if f[0]=='T' and f[2]=='commit':
            t=(float(f[1])-t0)%1000
            if 6<=t<18: b[int(t)]+=int(f[3]); g=max(g,t-p); p=t
    print(d.split('/')[-1],'%.0f%% %.1f'%(sum(b)/2280,max(g,18-p)),*[x//1000 for x in b[6:]])
  except Exception as e: print(d,e)
