package convnet

import "golang.org/x/sys/cpu"

func listVectorKernels() (kernels []namedKernel) {
	if cpu.ARM64.HasASIMDDP {
		kernels = append(kernels, namedKernel{"NEON-dot-product", kernel{convolveSDOTx1, convolveSDOTx2, convolveSDOTx3}})
	}
	return append(kernels, namedKernel{"NEON", kernel{convolveSMLALx1, convolveSMLALx2, convolveSMLALx3, convolveSMLALx4}})
}

func convolveSDOTx1(run *kernelRun)
func convolveSDOTx2(run *kernelRun)
func convolveSDOTx3(run *kernelRun)

func convolveSMLALx1(run *kernelRun)
func convolveSMLALx2(run *kernelRun)
func convolveSMLALx3(run *kernelRun)
func convolveSMLALx4(run *kernelRun)
