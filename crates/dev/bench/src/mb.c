#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <fcntl.h>
#include <errno.h>
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <time.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/resource.h>
#include <linux/userfaultfd.h>
#include <linux/perf_event.h>
#include <x86intrin.h>
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
#define N (128*1024)
#define CACHE (32*1024)
char*base; int T,C,B,first,uffd,sv[2],mode; double NET; pid_t child; volatile long*cnt; volatile int stop;
volatile unsigned char st[N]; long cached; int evl; long hand; int agent_tid; double tp,tc,td,tu,ti,tw; long nev,nmiss,nwp,nstale,nread;
static void pin(int t,int c){cpu_set_t s;CPU_ZERO(&s);CPU_SET(c,&s);sched_setaffinity(t,sizeof s,&s);}
void*job(void*a){long i=(long)a;uint64_t x=i*77+1;for(;;){x=x*6364136223846793005ULL+1442695040888963407ULL;base[(x>>33)%N*4096]++;cnt[i*16]++;}}
void*agent(void*a){cnt[1023]=gettid();setpriority(PRIO_PROCESS,gettid(),-10);int pf=syscall(SYS_pidfd_open,getpid(),0);struct iovec v[512];for(;;){int n=read(sv[1],v,sizeof v);long r=syscall(440,pf,v,n/16,MADV_DONTNEED,0);write(sv[1],&r,8);}}
static void wp(long a,long b,int m){struct uffdio_writeprotect w={{(long)base+a*4096,(b-a)*4096},m};ioctl(uffd,UFFDIO_WRITEPROTECT,&w);}
void evict(int cpu,char*buf,uint64_t*x){ if(cached<CACHE||__sync_lock_test_and_set(&evl,1))return;
 struct iovec v[512];long p[512];int n=0; if(hand>N-32*B)hand=0; long a=hand;
 while(n<B&&hand<N){*x=*x*6364136223846793005ULL+1;if(st[hand]==2&&(*x>>40)%4==0){st[hand]=3;p[n]=hand;v[n++]=(struct iovec){base+hand*4096,4096};}hand++;}
 long b=hand; __sync_fetch_and_sub(&cached,n);__sync_lock_release(&evl); if(!n)return;
 struct sched_param sp={0}; sched_setscheduler(0,SCHED_OTHER,&sp);
 double t0=now();wp(a,b,1);double t1=now();struct iovec l={buf,n*4096};process_vm_readv(child,&l,1,v,n,0);double t2=now(); 
 static pthread_mutex_t m=PTHREAD_MUTEX_INITIALIZER; pthread_mutex_lock(&m);double t2b=now();
 pin(agent_tid,cpu);write(sv[0],v,n*16);long r;read(sv[0],&r,8);pthread_mutex_unlock(&m);double t3=now();
 for(int i=0;i<n;i++)st[p[i]]=0; sched_setscheduler(0,SCHED_IDLE,&sp);wp(a,b,0);double t4=now();
 tp+=t1-t0;tc+=t2-t1;td+=t3-t2b;tu+=t4-t3;nev+=n;}
void serve(long pg,int cpu,char*buf,uint64_t*x){
 if(!__sync_bool_compare_and_swap(&st[pg],0,1)){nwp++;return;}
 double t=now(); evict(cpu,buf,x); while(now()-t<NET);
 t=now();struct uffdio_copy c={(long)base+pg*4096,(long)buf,4096,UFFDIO_COPY_MODE_DONTWAKE};ioctl(uffd,UFFDIO_COPY,&c);st[pg]=2;__sync_fetch_and_add(&cached,1);__sync_fetch_and_add(&nmiss,1);if(cpu==first)ti+=now()-t,tw++;
 struct uffdio_range r={(long)base+pg*4096,4096};ioctl(uffd,UFFDIO_WAKE,&r);}
void*poller(void*a){int cpu=(long)a;pin(0,cpu);setpriority(PRIO_PROCESS,gettid(),-10);char*buf=aligned_alloc(4096,2<<20);memset(buf,1,2<<20);uint64_t x=cpu;
 struct perf_event_attr e={.type=1,.size=sizeof e,.config=2,.sample_period=1,.sample_type=PERF_SAMPLE_TID|PERF_SAMPLE_ADDR|PERF_SAMPLE_REGS_USER,.exclude_kernel=1,.watermark=1,.wakeup_watermark=-1,.sample_regs_user=0xff01ff};
 volatile uint64_t*w=0; if(mode){int f=syscall(SYS_perf_event_open,&e,-1,cpu,-1,0);w=mmap(0,9*4096,1,MAP_SHARED,f,0);}
 struct sched_param sp={0};sched_setscheduler(0,SCHED_IDLE,&sp);uint64_t seen=0;double last=now();
 while(!stop){
  if(mode){uint64_t h=w[128]/8; if(h-seen>21*64)seen=h-21; if(seen<h){uint64_t ad=w[512+(seen+2)%4096];seen+=21;long pg=(ad-(long)base)/4096;if(pg>=0&&pg<N)serve(pg,cpu,buf,&x);last=now();continue;}
   if(now()-last<50){_mm_pause();continue;} last=now();}
  struct uffd_msg m; if(mode){sched_yield(); if(nread++%64)continue;}
  if(read(uffd,&m,32)==32){long pg=(m.arg.pagefault.address-(long)base)/4096; if(st[pg]==2){nstale++;struct uffdio_range r={(long)base+pg*4096,4096};ioctl(uffd,UFFDIO_WAKE,&r);}else serve(pg,cpu,buf,&x);}
 }return 0;}
int main(int c,char**v){first=atoi(v[1]);C=atoi(v[2]);T=atoi(v[3]);B=atoi(v[4]);mode=atoi(v[5]);NET=atof(v[6]);
 cpu_set_t s;CPU_ZERO(&s);for(int i=0;i<C;i++)CPU_SET(first+i,&s);sched_setaffinity(0,sizeof s,&s);
 base=mmap(0,N*4096L,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);cnt=mmap(0,8192,3,MAP_SHARED|MAP_ANONYMOUS,-1,0);socketpair(AF_UNIX,SOCK_SEQPACKET,0,sv);
 if(!(child=fork())){int u=syscall(SYS_userfaultfd,O_NONBLOCK);struct uffdio_api a={0xAA,1};ioctl(u,UFFDIO_API,&a);cnt[1021]=a.features;struct uffdio_register r={{(long)base,N*4096L},3};ioctl(u,UFFDIO_REGISTER,&r);pthread_t t;pthread_create(&t,0,agent,0);usleep(1000);cnt[1022]=u;usleep(50000);for(long i=0;i<T;i++)pthread_create(&t,0,job,(void*)i);pause();}
 while(!cnt[1022]);agent_tid=cnt[1023];uffd=syscall(438,syscall(SYS_pidfd_open,child,0),cnt[1022],0);
 pthread_t t;for(long i=0;i<C;i++)pthread_create(&t,0,poller,(void*)(first+i));
 sleep(1);tp=tc=td=tu=ti=tw=0;nev=nmiss=nwp=nstale=0;sleep(1);
 printf("C%d T%d B%d ring%d net%.0f: %ldk/s %.1fus/cpu; copy %.2f; evict/page protect %.2f read %.2f drop %.2f lift %.2f; busy %ldk stale %ldk feat %lx\n",C,T,B,mode,NET,nmiss/1000,1e6*(T<C?T:C)/nmiss,ti/tw,tp/nev,tc/nev,td/nev,tu/nev,nwp/1000,nstale/1000,cnt[1021]);kill(child,9);return 0;}
