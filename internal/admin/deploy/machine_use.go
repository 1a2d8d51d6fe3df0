package deploy

import (
	"time"

	"github.com/prometheus/procfs"
)

// MachineUse describes a whole machine. Its seconds count from boot, for all processors together.
type MachineUse struct {
	// MachineCPUSeconds counts every process and the kernel's own work. MachineKernelSeconds is the part spent in the kernel.
	MachineCPUSeconds    float64 `json:"machine_cpu_seconds"`
	MachineKernelSeconds float64 `json:"machine_kernel_seconds,omitempty"`
	// MachineStolenSeconds is the processor time that a virtual machine's host has withheld.
	MachineStolenSeconds float64 `json:"machine_stolen_seconds,omitempty"`
	// A processor with nothing to run counts in MachineDiskWaitSeconds if a disk owed it an answer, and otherwise in MachineIdleSeconds.
	MachineDiskWaitSeconds float64 `json:"machine_disk_wait_seconds,omitempty"`
	MachineIdleSeconds     float64 `json:"machine_idle_seconds,omitempty"`
	// MachineAvailable is the bytes of the machine's memory that are free, or only cache files.
	MachineAvailable int64 `json:"machine_available,omitempty"`
}

// ReadMachineUse describes this machine. It leaves a figure at zero where it cannot be read, as off Linux.
func ReadMachineUse() (u MachineUse) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return u
	}
	stat, _ := proc.Stat()
	cpu := stat.CPUTotal
	u.MachineKernelSeconds = cpu.System + cpu.IRQ + cpu.SoftIRQ
	u.MachineCPUSeconds = cpu.User + cpu.Nice + u.MachineKernelSeconds
	u.MachineStolenSeconds, u.MachineDiskWaitSeconds, u.MachineIdleSeconds = cpu.Steal, cpu.Iowait, cpu.Idle
	if memory, _ := proc.Meminfo(); memory.MemAvailableBytes != nil {
		u.MachineAvailable = int64(*memory.MemAvailableBytes)
	}
	return u
}

// StolenTime returns for how long a virtual machine's host has withheld its average processor. It is zero where that cannot be read.
func StolenTime() time.Duration {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat()
	return time.Duration(stat.CPUTotal.Steal / float64(max(len(stat.CPU), 1)) * float64(time.Second))
}
