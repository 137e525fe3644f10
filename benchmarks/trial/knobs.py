"""Each call runs the next experiment: knobs and profiles of an import of small series, and the controller's load."""
import sys,os,time,json,subprocess,shutil,collections,re
sys.path[:0]=['benchmarks','benchmarks/control']
import small_scans as s, starts
from pathlib import Path
D=Path(sys.argv[1]); N=int(sys.argv[2]); E=int(sys.argv[3]); D.mkdir(exist_ok=True); prog=Path('build/bin/microtome').resolve(); fold=Path('benchmarks/trial/fold.py').resolve()
step=len(list(D.glob('step*'))); (D/f'step{step}').touch()
def sh(c): return subprocess.run(c,shell=True,cwd=D,capture_output=True,text=True).stdout
def imp(env='',args='',perf='',c=D/'c'):
  old=dict(os.environ); os.environ.update(e.split('=',1) for e in env.split())
  s.run(prog,c,'up','--dir',c,"--nodes", 6, "--disks", 8, "--threads", 2, "--cache-mb", 32, "--no-gateway")
  try:
    time.sleep(3)
    nodes=[n['pid'] for n in json.loads(s.run(prog,c,'status'))['nodes']]
    if perf: p=subprocess.Popen(f'exec perf record -q -o {D}/perf.data -p {",".join(map(str,nodes))} '+perf,shell=True)
    b=s.counters(c,nodes);t=time.time()
    pre=f'perf record -q -o {D}/imp.data {perf} --'.split() if perf else []
    r=subprocess.Popen(['/usr/bin/time','-f','%MK %Uu %Ss %Rf %ww',*pre,prog,'--cluster',c,'import',D/'series',*args.split()],stdout=-1,stderr=-1,text=True)
    r.stdout.readline(); first=time.time()-t; out,err=r.communicate()
    t=time.time()-t; time.sleep(1); e=(s.counters(c,nodes)-b)/N
    if perf: p.send_signal(2); p.wait()
    print(env,args,e[3:].round(),round(e[3:].sum()),'ms',round(N/t),'/s first',round(first,1),err.strip()[-60:],r.returncode,flush=True)
  finally:
    s.run(prog,c,'down','--dir',c); shutil.rmtree(c); os.environ.clear(); os.environ.update(old)
def folded(data,least):
  sh(f'perf script -i {data} --no-inline -F comm,pid,ip,sym > st.txt')
  L=sh(f'python3 {fold} {N*.2} {least} .').splitlines()
  return ';'.join(l.replace('formats::','').replace('catalog::','').replace('__x64_','').replace('client::','')[:30] for l in L if not re.search(r'std::|fn:|clone3|start_thread|unknown|parallel_for|_ZN|once|Pool::work|nlohmann',l))
if step==0:
  for n in range(N): s.dicoms.write_series(D/f'series/{n}', n, s.volume_of(n,(40,256,256)))
  for env in 'MT_ARENAS=2','MT_ARENAS=8','MT_ARENAS=32','MT_ARENAS=256','MT_ARENAS=32 GOMAXPROCS=4','MT_ARENAS=32 GOGC=400': imp(env)
elif step==1:
  imp('MT_ARENAS=32','--jobs 64 --memory-mb 2400'); imp('MT_ARENAS=32 GOMAXPROCS=2 GOGC=400'); imp('MT_ARENAS=32 GLIBC_TUNABLES=glibc.pthread.stack_cache_size=4000000000')
  imp('MT_ARENAS=32',c=Path('on-disk').resolve())
  imp('MT_ARENAS=32',perf='-F 200 --call-graph dwarf,8192')
  for d in 'imp','perf': print(sh(f"perf script -i {d}.data -G -F comm,tid | sort | uniq -c | sort -rn | head -5 | tr -s ' \n' ' '"), sh(f"perf report -i {d}.data --no-children -g none --sort sym -q | grep . | head -12 | cut -c1-45 | tr -s ' \n' ' '"))
elif step==2: print(folded('imp.data',1)[:1990])
elif step==3: print(folded('perf.data',1)[:1990])
else:
  c=D/'cat'
  if step==4:
    shutil.rmtree(D/'series')
    starts.run(prog,'up','--dir',c,'--nodes',4,'--disks',8,'--cache-mb',16,'--threads',4,'--tls','--no-gateway'); starts.run(starts.PLANTER,c,'entries',E); starts.run(prog,'down','--dir',c)
  for n in {4:[16],5:[8,32]}[step]:
    os.environ['MT_LOADERS']=str(n); t=time.time(); print(n,starts.time_controller(prog,c),round(time.time()-t),flush=True)
