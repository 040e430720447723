#!/usr/bin/env python3
"""run.py BIN RATE SECONDS [extra]: bytes by kind in the window"""
import sys,os,subprocess,time,struct,json,shutil,glob
binary,rate,secs=sys.argv[1],int(sys.argv[2]),int(sys.argv[3]); extra=sys.argv[4:]
tag=str(os.getpid()); d=os.environ.get('D',os.environ.get('ROOT','/dev/shm')+'/disk-'+tag+'-'); cf='/dev/shm/disk-counts-'+tag
open(cf,'wb').write(bytes(4096))
K="other segment heads index receipts lasting used tombstones dated manifest log zeros batches".split()
rd=lambda:struct.unpack('13Q',open(cf,'rb').read(104))
def threads():
    t={}
    for p in glob.glob('/proc/[0-9]*/cmdline'):
        try:
            c=open(p,'rb').read()
            if d.encode() in c and b'\0node\0' in c:
                for s in glob.glob(p[:-7]+'task/*/stat'):
                    x=open(s).read(); n=x[x.index('(')+1:x.rindex(')')]; f=x[x.rindex(')')+2:].split()
                    t[n]=t.get(n,0)+int(f[11])+int(f[12])
        except OSError: pass
    return t
def pids():
    r=[]
    for p in glob.glob('/proc/[0-9]*/cmdline'):
        try:
            c=open(p,'rb').read()
            if d.encode() in c and b'\0node\0' in c: r.append(p.split('/')[2])
        except OSError: pass
    return r
shape=os.environ.get('SHAPE','--scale 0.05 --nodes 3 --node-memory 3GiB').split()
p=subprocess.Popen([binary,'bench',*shape,'--link-delay','30ms','--members','--tls','--bulk','--rate',str(rate),'--seconds',str(secs),'--json','--dir',d,*extra],env={**os.environ,'LD_PRELOAD':os.path.dirname(os.path.abspath(__file__))+'/count.so','COUNTS':cf},stdout=subprocess.PIPE,stderr=subprocess.PIPE,text=True)
err=[]
for l in p.stderr:
    err.append(l)
    if 'loaded' in l: break
time.sleep(4); a,ta=rd(),threads()
if 'PERF' in os.environ: perf=subprocess.Popen(['perf','record','-q','-F','499','-o',os.environ['PERF'],*os.environ.get('PERFARGS','').split(),'-p',','.join(pids()),'--','sleep',str(secs-3)])
R=int(os.environ.get('RESTARTS','0')); own=None
if R: secs-=R*7
time.sleep(secs-2); b,tb=rd(),threads()
if R:
    import re,ssl,urllib.request,signal,tomllib
    ctx=ssl._create_unverified_context(); took=[]
    pid=sorted(pids())[-1]; cmd=open(f'/proc/{pid}/cmdline').read().split('\0')[:-1]
    node=[n for n in next(v for v in tomllib.load(open(d+'/cluster.toml','rb')).values() if isinstance(v,list) and v and isinstance(v[0],dict)) if n['name'] in cmd][0]
    url=node['url']+'/readyz'
    for i in range(R):
        began=time.time(); os.kill(int(pid),9)
        if own: own.wait()
        time.sleep(0.5); t0=time.time()
        own=subprocess.Popen(cmd,stdin=subprocess.PIPE,stdout=subprocess.DEVNULL,stderr=open(cf+'.log','w')); pid=own.pid
        while time.time()-t0<20:
            try: urllib.request.urlopen(url,context=ctx,timeout=5); break
            except Exception: time.sleep(0.02)
        import datetime
        at=[datetime.datetime.fromisoformat(l.split()[0]).timestamp()-t0 for l in open(cf+'.log') if 'following group=controller' in l][:3]
        took.append((round(max(at or [0]),2),round(time.time()-t0,1))); time.sleep(max(0,7-(time.time()-began)))
err+=p.stderr.readlines(); out=p.stdout.read(); p.wait()
if own: own.kill()
n=rate*(secs-2)
try:
    j=json.loads(out.splitlines()[-1])
    by={k:round((y-x)/n) for k,x,y in zip(K,a,b) if (y-x)/n>=1}
    cpu={k:round((tb[k]-ta.get(k,0))*1e4/n,1) for k in tb}
    print(os.environ.get('NAME'),sum(by.values()),' '.join(k[:3]+str(v) for k,v in by.items()),'w',cpu['worker'],'s',cpu['storage'],'l',cpu['log'],'net',round(j['network_bytes_per_txn']),'dev',round(j['disk_bytes_per_txn']),'rss',round(j['rss_mb_max']),j['cold']['p50_ms'] and round(j['cold']['p50_ms']),j['cold']['p999_ms'] and round(j['cold']['p999_ms']),'wr',j['wrong'],took if R else '')
except Exception as e: print(e,''.join(err[-3:])[-300:])
os.remove(cf)
if 'D' not in os.environ: shutil.rmtree(d,ignore_errors=True)
