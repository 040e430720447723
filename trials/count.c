#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static unsigned long *c; static ssize_t (*real)(int,const void*,size_t,off64_t);
static const char *K[]={"other","segment","heads","index","receipts","lasting","used","tombstones","dated","manifest","0000"};
__attribute__((constructor)) static void init(void){ real=dlsym(RTLD_NEXT,"pwrite64"); char*p=getenv("COUNTS"); if(!p)return; int f=open(p,O_RDWR); if(f<0)return; c=mmap(0,4096,3,MAP_SHARED,f,0); close(f);}
ssize_t pwrite64(int fd,const void*b,size_t n,off64_t o){
 if(c){char l[64],p[512];snprintf(l,64,"/proc/self/fd/%d",fd);ssize_t r=readlink(l,p,511);int k=0;
 if(r>0){p[r]=0;char*s=strrchr(p,'/');s=s?s+1:p;for(int i=1;i<11;i++)if(!strncmp(s,K[i],strlen(K[i])))k=i;}
 static const char z[32]; if(k==10&&n>=32&&!memcmp(b,z,32))k=11;
 __atomic_fetch_add(c+k,n,0); if(k==10)__atomic_fetch_add(c+12,1,0);}
 return real(fd,b,n,o);}
