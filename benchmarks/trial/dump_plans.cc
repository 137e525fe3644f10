#include <cstdio>
#include <map>
#include "bench/scenario.h"
#include "catalog/cubes.h"
#include "client/motion.h"
#include "geometry/cut.h"
using namespace microtome;
// records: t_us, node, mode, viewer, n, then n x (key, second<<16|lines)
int main(int,char**a){auto s=bench::load_scenario(a[1]).value();FILE*f=fopen(a[2],"w");
 catalog::Layout l;for(NodeId n=0;n<s.nodes;++n){l.members.push_back({.node=n});l.initial_nodes.push_back(n);}
 std::map<std::string,int> no;std::vector<catalog::Cubes> cubes;for(auto&p:s.scans){no[p.name]=cubes.size();cubes.emplace_back(l,mix64(p.seed),geometry::Shape{p.dims});}
 int wide[192];for(int d=0;d<192;++d){wide[d]=0;for(int b=0;b<512;++b){int o=d+4*(b%8+b/8%8+b/64),w=0;for(int k=0;k<10;++k)w+=(o+k)%192<12;wide[d]+=w>0&&w<10;}}
 std::map<int,client::Motion> m;
 for(auto&r:s.trace){int k=no[r.scan];geometry::Shape sh{s.scans[k].dims};auto g=geometry::grid_of(sh,0);
  auto put=[&](std::vector<ExtentId>&e,unsigned mode){std::vector<std::vector<unsigned>> by(s.nodes);
   for(auto x:e){auto h=cubes[k].holders(cubes[k].cube(x),x);auto c=g.cell(x);by[h[0]].push_back(k<<18|x);by[h[0]].push_back(h[1]<<16|(530+wide[31*(c[0]+c[1]+c[2])%192]));}
   for(unsigned n=0;n<s.nodes;++n)if(by[n].size()){unsigned h[]{unsigned(r.t_ms*1000),n,mode,r.viewer,unsigned(by[n].size()/2)};fwrite(h,4,5,f);fwrite(by[n].data(),4,by[n].size(),f);}};
  auto e=geometry::Cut::make(sh,r.plane)->plan();put(e,0);
  if(auto n=m[r.viewer].predict(r.plane,2)){std::vector<bool> in(1<<18);for(auto x:e)in[x]=1;auto p=geometry::Cut::make(sh,*n)->plan();std::erase_if(p,[&](auto x){return bool(in[x]);});put(p,1);}
  unsigned h[]{unsigned(r.t_ms*1000),0,2,0,0};fwrite(h,4,5,f);}
 fclose(f);}
