// Synced 4 KiB log writes beside one kind of background I/O at a time.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#define LOGS 24
#define PH 32
static volatile int phase=-1, stop; static volatile long bytes;
static float *lat[PH]; static int cnt[PH]; static char *buf;
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e3+t.tv_nsec/1e6;}
static void *logger(void*a){char n[32];sprintf(n,"log%ld",(long)a);int f=open(n,O_CREAT|O_RDWR|O_DIRECT|O_DSYNC,0600);
 pwrite(f,buf,4<<20,0);unsigned s=(long)a;
 for(long i=0;!stop;i++){int p=phase;double t=now();pwrite(f,buf,4096,i%1024*4096);t=now()-t;
  if(p>=0)lat[p][__sync_fetch_and_add(&cnt[p],1)]=t; usleep(rand_r(&s)%1200);}
 unlink(n);return 0;}
static int cmp(const void*a,const void*b){return *(float*)a<*(float*)b?-1:*(float*)a>*(float*)b;}
struct job{char*name;char kind;int threads,size,syncEvery,file;} *job;
static double end;
static void *worker(void*a){char n[32];sprintf(n,"bulk%d-%ld",job->file,(long)a);
 int f=open(n,O_CREAT|O_RDWR|O_DIRECT,0600);long size=lseek(f,0,SEEK_END),o=0;
 if(job->kind=='f')fallocate(f,0,0,2L<<30);
 for(int i=1;now()<end;i++){
  if(job->kind=='r'||job->kind=='o'){if(o+job->size>size)o=0;}
  if(job->kind=='t'){long st=job->size*1024L;if(size<st)break;size-=st;ftruncate(f,size);__sync_fetch_and_add(&bytes,st);usleep(st/400);continue;}
  if(job->kind=='r')pread(f,buf+(4<<20),job->size,o);else pwrite(f,buf,job->size,o);
  o+=job->size;__sync_fetch_and_add(&bytes,job->size);
  if(job->syncEvery&&i%job->syncEvery==0)fdatasync(f);}
 close(f);return 0;}
int main(){buf=aligned_alloc(2<<20,8<<20);madvise(buf,8<<20,14);memset(buf,7,8<<20);
 struct job jobs[]={{"none",'n',0},{"append 256K sync",'a',1,256<<10,1,1},{"append 256K sync x3",'a',3,256<<10,1,2},
 {"append 256K nosync",'a',1,256<<10,0,3},{"append 256K sync/8",'a',1,256<<10,8,4},{"falloc 256K sync/8",'f',1,256<<10,8,5},{"append 64K nosync",'a',1,64<<10,0,6},
 {"append 1M sync",'a',1,1<<20,1,7},{"overwrite 256K nosync",'o',1,256<<10,0,3},{"read 256K",'r',1,256<<10,0,3},{"read 1M",'r',1,1<<20,0,3},
 {"truncate 128M",'t',1,128<<10,0,3},{"truncate 8M",'t',1,8<<10,0,4},{"truncate 1M",'t',1,1<<10,0,7},{"none",'n',0}};
 pthread_t t[LOGS],w[8];for(int p=0;p<PH;p++)lat[p]=malloc(4<<20);
 for(long i=0;i<LOGS;i++)pthread_create(t+i,0,logger,(void*)i);sleep(1);
 for(int p=0;p<sizeof jobs/sizeof*jobs;p++){job=jobs+p;bytes=0;double s=now();end=s+1500;phase=p;
  for(long i=0;i<job->threads;i++)pthread_create(w+i,0,worker,(void*)i);
  for(int i=0;i<job->threads;i++)pthread_join(w[i],0);if(!job->threads)usleep(1500000);
  phase=-1;s=now()-s;usleep(50000);int n=cnt[p];qsort(lat[p],n,4,cmp);
  printf("%-24s %5.0f MB/s logs %6.0f/s p50 %.2f p99 %.2f p999 %.2f max %.1f\n",job->name,bytes/s/1e3,n/s*1e3,lat[p][n/2],lat[p][(int)(n*.99)],lat[p][(int)(n*.999)],lat[p][n-1]);}
 stop=1;for(int i=0;i<LOGS;i++)pthread_join(t[i],0);}
