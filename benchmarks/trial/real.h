#include "cd.cpp"
using namespace microtome;
struct Real:C{node::CacheDirectory d;Real(U l,string):d(size_t(l)*64){}
 node::CacheDirectory::Use u(){return {Time(now*1us)};}
 bool hit(U k){size_t o;d.find({},{&k,1},u(),0,{&o,1});return o!=d.kAbsent;}
 U ft=-1;bool fl;bool full(){if(ft!=now)fl=d.full(u().now);ft=now;return fl;}
 void add(U k,U l){d.publish(*d.reserve(l*64,u()),{0,k},0);}};
