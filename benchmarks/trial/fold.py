import sys,collections,re,subprocess
# fold.py DIVISOR MIN comm-regex
div=float(sys.argv[1]); least=float(sys.argv[2])
def short(s):
    s=s.replace('(anonymous namespace)::','').replace('microtome::','')
    if s.startswith('std::_Function_handler'):
        m=re.findall(r'([\w:]+)\(',s[22:].split('), ',1)[-1]); return 'fn:'+(m[0] if m else '?')
    while True:
        t=re.sub(r'<[^<>]*>','',s)
        if t==s: break
        s=t
    return s[:70]
inc=collections.Counter()
for b in open('st.txt').read().split('\n\n'):
    L=b.strip().split('\n')
    if not re.search(sys.argv[3],L[0]): continue
    inc['ALL']+=1
    fr=[l.split(None,1) for l in L[1:]]
    for s in {short(f[1]) for f in fr if len(f)>1 and (not f[0].startswith('ffff') or f[1].startswith(('__x64_sys','asm_')))}: inc[s]+=1
for s,n in inc.most_common():
    if n/div<least: break
    print(f'{n/div:.2f} {s}')
