#include <bits/stdc++.h>
using namespace std; typedef unsigned U; const U K=1<<19; U now;
struct C{virtual bool hit(U k)=0;virtual void add(U k,U lines)=0;virtual bool full(){return false;}};
struct Clk:C{vector<int> at=vector<int>(K,-1);struct X{U len=0,used=0,key=0;};vector<X> u;U hand=0;Clk(U l):u(l/64){}
 bool hit(U k){if(at[k]<0)return 0;u[at[k]].used=1;return 1;}
 void add(U k,U l){U len=(l+64)/64,s=hand;while(hand-s<len){if(s+len>u.size())s=hand=0;auto&x=u[hand];hand+=max(x.len,1u);if(x.used)s=hand;x.used=0;}
  for(U i=s;i<hand;++i){if(u[i].len)at[u[i].key]=-1;u[i]={};}hand=s+len;u[s]={len,0,k};at[k]=s;}};
struct Lru:C{struct E{U p,n,t,l=0;};vector<E> e=vector<E>(K+1);long room;U guard;Lru(long l,U g):room(l),guard(g){e[K].p=e[K].n=K;}
 void un(U k){e[e[k].p].n=e[k].n;e[e[k].n].p=e[k].p;}void in(U k){e[k].p=e[K].p;e[k].n=K;e[e[K].p].n=k;e[K].p=k;e[k].t=now;}
 bool hit(U k){if(!e[k].l)return 0;un(k);in(k);return 1;}
 bool full(){while(room<800){U v=e[K].n;if(now-e[v].t<guard)return 1;un(v);room+=e[v].l;e[v].l=0;}return 0;}
 void add(U k,U l){if(full())return;room-=l;e[k].l=l;in(k);}};
#ifdef REAL
#include "real.h"
#endif
int main(int c,char**a){ifstream f(a[1]);vector<U> d(filesystem::file_size(a[1])/4);f.read((char*)d.data(),d.size()*4);U L=atoi(a[2])*16384;
 for(int i=3;i<c;++i){string p=a[i];vector<C*> n;for(int k=0;k<24;++k)n.push_back(p=="clock"?(C*)new Clk(L):p=="lru"?new Lru(L,0):p=="pool"?(k?n[0]:new Lru(24L*L,80000)):p=="keep93"?new Lru(L*.93,80000):p=="keep150"?new Lru(L,150000):
#ifdef REAL
 p[0]=='r'?(C*)new Real(L,p):
#endif
 new Lru(L,80000));
  double sl=0,rd=0;map<pair<U,U>,U> per;vector<U> dec(K);
  for(U*q=d.data();q<d.data()+d.size();q+=5+2*q[4]){now=q[0];bool on=now>3000000;if(q[2]==2){sl+=on;continue;}U r[24]{};vector<U*> miss;
   for(U j=0;j<q[4];++j)if(!n[q[1]]->hit(q[5+2*j]))miss.push_back(q+5+2*j);
   for(U*m:miss){U w=q[1];bool fl=n[w]->full();if(q[2]&&fl)continue;if(p=="bounce"&&!q[2]&&(fl||(dec[*m]&&now-dec[*m]<80000))){dec[*m]=now;w=m[1]>>16;if(n[w]->hit(*m))continue;}n[w]->add(*m,m[1]&65535);++r[w];}
   if(on)for(U w=0;w<24;++w)if(r[w])rd+=r[w],per[{w,now/500000}]+=r[w];}
  U mx=0;for(auto&x:per)mx=max(mx,x.second);printf("%-8s reads/slice %.0f, busiest node %u/s\n",a[i],rd/sl,mx*2);}}
